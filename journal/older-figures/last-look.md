# A last look, on 5f51686

These scenarios have figures of an older commit in [table.md](table.md). They were run again on the final code to see
whether those still hold. The development machine was also running the hour of faults, and each run had ten cores
(growth: nineteen) and three rounds (five). So compare with thick, and not with the other table. Each cell is the median (and the worst).
Thick and qcow2 gave wrong answers through FUSE, as always.

| Work | Setting | atsfs | Ratio | thick |
|---|---|---|---|---|
| First writes/s, hosts: 1 | fuse 200us | 8,300 (7,580) | 1.28 (1.18) of thick | 6,480 (6,440) |
| First writes/s, hosts: 1 | fuse 1ms | 2,880 (2,840) | 1.1 (1.08) of thick | 2,590 (2,490) |
| First writes/s, hosts: 4 | fuse 200us | 27,000 (26,600) | 1.24 (1.19) of thick | 21,800 (21,600) |
| First writes/s, hosts: 4 | fuse 1ms | 11,200 (11,100) | 1.1 (1.09) of thick | 10,200 (10,000) |
| First writes/s, hosts: 16 | fuse 200us | 80,000 (77,900) | 1.21 (1.18) of thick | 66,300 (64,100) |
| First writes/s, hosts: 16 | fuse 1ms | 42,200 (41,700) | 1.12 (1.08) of thick | 37,600 (37,300) |
| First writes/s, hosts: 48 | fuse 200us | 116,000 (112,000) | 1.18 (1.12) of thick | 98,700 (94,200) |
| First writes/s, hosts: 48 | fuse 1ms | 89,800 (87,500) | 1.27 (1.17) of thick | 71,100 (68,400) |
| Storm at 99% full, p99 ms | vhost 1ms | 2.04 (2.52) | 0.995 (1.27) of thick | 2.05 (2.05) |
| Storm at 99% full, regions claimed | vhost 1ms | 3,850 (3,840) |  |  |
| Storm at 99% full, % of claims lost | vhost 1ms | 0.0261 (0.0778) |  |  |
| A quiet image alone, p99 ms | fuse 200us | 0.754 (0.791) | 0.761 (0.854) of thick | 0.991 (1.03) |
| A quiet image alone, p99 ms | fuse 1ms | 1.65 (1.65) | 0.25 (0.296) of thick | 6.59 (7.18) |
| A quiet image alone, p99 ms | vhost 200us | 1.03 (1.35) | 1.19 (1.25) of thick | 0.893 (1.08) |
| A quiet image alone, p99 ms | vhost 1ms | 1.79 (1.83) | 0.953 (1.08) of thick | 1.92 (1.93) |
| Beside 4 KiB writes at depth 128, p99 ms | fuse 200us | 1.73 (2.46) | 1.63 (2.26) of thick | 1.09 (1.09) |
| Beside 4 KiB writes at depth 128, p99 ms | fuse 1ms | 2.13 (2.56) | 0.323 (0.444) of thick | 6.23 (6.68) |
| Beside 4 KiB writes at depth 128, p99 ms | vhost 200us | 0.84 (1.3) | 0.875 (1.58) of thick | 0.913 (0.999) |
| Beside 4 KiB writes at depth 128, p99 ms | vhost 1ms | 1.61 (1.86) | 0.958 (1.18) of thick | 1.65 (1.76) |
| Beside 1 MiB writes at depth 32, p99 ms | fuse 200us | 1.71 (8.91) | 1.54 (7.88) of thick | 1.11 (1.13) |
| Beside 1 MiB writes at depth 32, p99 ms | fuse 1ms | 3.98 (15.2) | 0.626 (2.26) of thick | 6.72 (6.91) |
| Beside 1 MiB writes at depth 32, p99 ms | vhost 200us | 2.59 (2.87) | 2.89 (3.83) of thick | 0.831 (0.897) |
| Beside 1 MiB writes at depth 32, p99 ms | vhost 1ms | 2.49 (2.88) | 1.43 (1.71) of thick | 1.68 (1.74) |
| Beside 32 threads that fsync, p99 ms | fuse 200us | 0.881 (0.889) | 0.728 (0.766) of thick | 1.16 (1.21) |
| Beside 32 threads that fsync, p99 ms | fuse 1ms | 1.79 (1.83) | 0.289 (0.294) of thick | 6.23 (6.55) |
| Beside 32 threads that fsync, p99 ms | vhost 200us | 1.02 (1.06) | 1.28 (1.41) of thick | 0.799 (0.864) |
| Beside 32 threads that fsync, p99 ms | vhost 1ms | 1.41 (1.56) | 0.849 (0.969) of thick | 1.65 (1.66) |
| The latest heartbeat in a flood, ms late | fuse 200us | 3.81 (4.15) |  |  |
| The latest heartbeat in a flood, ms late | fuse 1ms | 2.77 (3.01) |  |  |
| The latest heartbeat in a flood, ms late | vhost 200us | 2.75 (3.12) |  |  |
| The latest heartbeat in a flood, ms late | vhost 1ms | 3.17 (3.35) |  |  |
| Trim of 4 GiB with 100 blocks, ms | fuse 200us | 0.926 (1.05) |  |  |
| Trim of 4 GiB with 100 blocks, ms | fuse 1ms | 2.7 (2.73) |  |  |
| Trim of 4 GiB with 100 blocks, ms | vhost 200us | 0.643 (0.679) |  |  |
| Trim of 4 GiB with 100 blocks, ms | vhost 1ms | 1.42 (1.54) |  |  |
| Trim of 4 TiB with 0 blocks, ms | fuse 200us | 0.832 (1.33) |  |  |
| Trim of 4 TiB with 0 blocks, ms | fuse 1ms | 3.55 (4.95) |  |  |
| Trim of 4 TiB with 0 blocks, ms | vhost 200us | 28.9 (34.1) |  |  |
| Trim of 4 TiB with 0 blocks, ms | vhost 1ms | 23.5 (27.6) |  |  |
| Trim of 4 TiB with 100 blocks, ms | fuse 200us | 3.22 (4.48) |  |  |
| Trim of 4 TiB with 100 blocks, ms | fuse 1ms | 5.37 (6.34) |  |  |
| Trim of 4 TiB with 100 blocks, ms | vhost 200us | 60.9 (63) |  |  |
| Trim of 4 TiB with 100 blocks, ms | vhost 1ms | 136 (142) |  |  |
| Trim of 4 TiB with 1000 blocks, ms | fuse 200us | 14.2 (18.6) |  |  |
| Trim of 4 TiB with 1000 blocks, ms | fuse 1ms | 9.38 (9.7) |  |  |
| Trim of 4 TiB with 1000 blocks, ms | vhost 200us | 336 (363) |  |  |
| Trim of 4 TiB with 1000 blocks, ms | vhost 1ms | 1,130 (1,190) |  |  |
| Beside an fsync that takes 1 s, p99 ms | fuse 200us | 0.938 (1.25) | 0.974 (1.3) of alone |  |
| Beside an fsync that takes 1 s, p99 ms | vhost 200us | 0.893 (1.04) | 1.05 (1.22) of alone |  |
| With checkpoints and wraps, p99.9 ms | fuse 200us | 0.926 (1) | 0.606 (0.609) of thick | 1.6 (1.65) |
| With checkpoints and wraps, p99.9 ms | vhost 200us | 0.864 (6.78) | 1.03 (4.29) of thick | 1.18 (1.58) |
| Wraps of the journal meanwhile | fuse 200us | 1.57 (1.55) |  |  |
| Wraps of the journal meanwhile | vhost 200us | 1.63 (1.62) |  |  |
| Zeroing takes 1 ms: 250 first writes/s, p99 ms | fuse 200us | 1.13 (1.28) | 0.745 (1.17) of thick | 1.16 (1.81) |
| Zeroing takes 1 ms: 250 first writes/s, p99 ms | vhost 200us | 1.08 (1.13) | 0.973 (1.1) of thick | 1.11 (1.28) |
| Zeroing takes 1 ms: 4000 first writes/s, p99 ms | fuse 200us | 0.84 (0.848) | 0.456 (0.469) of thick | 1.79 (2.15) |
| Zeroing takes 1 ms: 4000 first writes/s, p99 ms | vhost 200us | 0.668 (0.733) | 1.02 (1.07) of thick | 0.688 (0.799) |
| Zeroing takes 1 ms: 8000 first writes/s, p99 ms | fuse 200us | 1.16 (1.35) | 0.328 (0.376) of thick | 3.59 (4.85) |
| Zeroing takes 1 ms: 8000 first writes/s, p99 ms | vhost 200us | 0.594 (0.791) | 0.967 (1.23) of thick | 0.635 (0.643) |
| Zeroing takes 1 ms: depth 32, p99 ms | fuse 200us | 6.75 (6.82) |  |  |
| Zeroing takes 1 ms: depth 32, p99 ms | vhost 200us | 8 (8.09) |  |  |
| Zeroing takes 1 ms: depth 32, first writes/s | fuse 200us | 11,400 (11,300) |  |  |
| Zeroing takes 1 ms: depth 32, first writes/s | vhost 200us | 11,000 (11,000) |  |  |
| Zeroing at 2 GiB/s: 1000 first writes/s, p99 ms | fuse 200us | 1.38 (1.49) | 0.873 (0.892) of thick | 1.64 (1.67) |
| Zeroing at 2 GiB/s: 1000 first writes/s, p99 ms | vhost 200us | 1.06 (1.2) | 1.13 (1.15) of thick | 0.918 (1.11) |
| Zeroing at 2 GiB/s: 1800 first writes/s, p99 ms | fuse 200us | 1.28 (1.37) | 0.795 (0.811) of thick | 1.69 (1.88) |
| Zeroing at 2 GiB/s: 1800 first writes/s, p99 ms | vhost 200us | 0.991 (1.03) | 1.1 (1.34) of thick | 0.774 (0.979) |
| Zeroing at 2 GiB/s: depth 32, p99 ms | fuse 200us | 16.4 (16.5) |  |  |
| Zeroing at 2 GiB/s: depth 32, p99 ms | vhost 200us | 16.1 (16.3) |  |  |
| Zeroing at 2 GiB/s: depth 32, first writes/s | fuse 200us | 2,050 (2,050) |  |  |
| Zeroing at 2 GiB/s: depth 32, first writes/s | vhost 200us | 2,050 (2,050) |  |  |
