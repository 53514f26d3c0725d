# A guest that fits in a boot sector, because Linux would take minutes to boot under two emulators.
#
# Sector 1 holds how often it has booted and how often it has written. Again and again it reads that
# back, and writes the next count there and to a new MiB. It stops for good at an I/O error, or if
# the disk does not hold what it last wrote.
        .code16
        .set record, 0x8000
        .set mibs, 256

        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %ss
        mov $0x7c00, %sp
        mov %dl, drive
        call read_record
        incl record
        mov record+4, %ebp

next:   inc %ebp
        mov %ebp, record+4
        movl $1, sector
        call write
        mov %ebp, %eax
        and $mibs-1, %eax
        inc %eax
        shl $11, %eax
        mov %eax, sector
        call write
        sti
        .rept 9
        hlt                     # until the timer's next tick, of which a second has 18
        .endr
        movl $0, record+4
        call read_record
        cmp record+4, %ebp
        je next
stop:   hlt
        jmp stop

read_record:
        movl $1, sector
        mov $0x4200, %ax
        jmp call_bios
write:  mov $0x4300, %ax
call_bios:
        mov drive, %dl
        mov $packet, %si
        int $0x13
        jc stop
        ret

drive:  .byte 0
packet: .word 16, 1, record, 0  # its own size, one sector, and the buffer
sector: .quad 0

        .org 510
        .word 0xaa55
