# Every round after the flat path

These are of 5c9f43a1 with default settings, at 200 us on the polling array and one virtual machine with 32 EPYC cores. [The manual](../docs/performance.md#how-to-repeat-it) has the commands.
Subjects took turns, in the reverse order in the second round. No round was dropped or repeated, but our time limit ended `host-two-keys` before its third.
"direct" is the bare LUN. Rates are requests a second, and processor times are us for a request. Thick's file export gave wrong answers in both of its scenarios, and atsfs none.

```text
time-spent vhost: direct thick qcow2 atsfs
 stolen_percent 3.66/2.16/4.68 2.87/1.07/0.18 0.34/2.06/1.71 1.2/0.43/0.5
 storm_p50_ms 0.391/0.393/0.399 0.635/0.618/0.618 0.635/0.651/0.606 0.758/0.778/0.778
 storm_p99_ms 0.68/0.664/0.688 1.16/1.11/1.17 3.85/1.16/1.07 1.28/1.34/1.29
 storm_p999_ms 0.954/0.848/0.926 1.56/1.59/8.65 6.59/1.57/1.34 1.85/1.84/1.6
 storm_server_user - 53.8/54.4/51.4 59.6/62/56.2 102/110/116
 storm_server_kernel - 101/95.3/96.2 105/95.5/92.4 143/161/145
 storm_server_queued - 101/97.6/103 111/106/95 104/112/108
 storm_server_wakes - 3.01/2.99/2.96 3.14/3/3 4.95/5.04/4.99
 job_half_s 0.655/0.646/0.676 1.06/1.07/1.04 1.03/1.12/1.12 1.11/1.13/1.15
 job_most_s 0.663/0.65/0.682 1.07/1.08/1.05 1.05/1.12/1.13 1.13/1.15/1.17
 job_last_s 0.667/0.661/0.69 1.07/1.08/1.05 1.06/1.13/1.13 1.15/1.16/1.18
 job_guest_user 35.7/35.4/38.7 21.9/23.3/21.5 21.3/22.6/23.1 21.1/25/21.3
 job_guest_kernel 49.8/52.4/49.8 33.5/32/30.9 30.7/34.6/33.7 27.4/22.2/28.5
 job_guest_queued 32/30.4/33.7 55/63.9/64.8 63.8/60.6/63.1 75/73.2/75.3
 job_server_user - 47.8/51.3/48.1 55/58.3/62 84.1/91.9/97.6
 job_server_kernel - 114/109/107 104/116/110 132/139/138
 job_server_queued - 121/140/144 140/142/147 95/101/104
 job_server_wakes - 2.45/2.53/2.58 2.58/2.51/2.51 4.55/4.62/4.62
 job_array_user 22.2/24.7/25.2 22.3/25.5/27.3 22.8/25.2/27.5 45.8/47.7/49.5
 job_array_kernel 79.5/79/80.3 93.8/93.5/88.5 90.8/96.8/94.3 69.7/74.7/74.8
 job_array_queued 58.4/56.1/60.6 73.5/77.7/74.8 75.1/78/80.7 219/243/249
 last_server_queued - 132/146/156 155/152/156 97.7/103/105
storm file: thick atsfs
 stolen_percent 0.05/0.03/0.03 0.06/0.03/0.04
 p50_ms 0.979/0.946/0.946 0.991/0.991/0.991
 p99_ms 1.82/1.7/1.71 1.65/1.64/1.7
 p999_ms 2.67/2.34/2.26 2.57/2.26/2.47
 bystander_p99_ms 1.65/1.58/1.59 1.32/1.29/1.36
 commands_per_write 1/1/1 3.12/3.13/3.16
 cpu 200/193/194 211/209/214
storm-clones vhost: thick overlay atsfs
 stolen_percent 0.02/0.03/0.04 0.1/0.04/0.04 0.13/0.09/0.06
 p50_ms 0.614/0.606/0.59 1.47/1.51/1.47 0.852/0.881/0.872
 p99_ms 1.06/1.04/1.02 2.56/2.47/2.41 1.49/1.5/1.62
 p999_ms 1.38/1.34/1.32 4.62/3.06/3.05 2.31/3.95/4.42
 bystander_p99_ms 1.05/1.05/1.02 1.36/1.36/1.32 1.25/1.32/1.4
 commands_per_write 1/1/1 2/1.99/1.99 3.2/3.19/3.27
host vhost: direct thick qcow2 atsfs
 stolen_percent 2.79/0.4/0.64 3.17/0.27/0.4 3.7/0.23/0.77 2.45/0.17/0.71
 reads 1180k/1320k/1280k 555k/651k/632k 527k/653k/608k 826k/996k/895k
 overwrites 1270k/1350k/1340k 459k/499k/511k 451k/515k/490k 903k/1010k/945k
 first_writes 964k/1040k/941k 414k/443k/438k 354k/340k/371k 331k/358k/341k
 large_reads 7470/6760/9450 6520/6220/7720 6370/6480/7410 4120/4490/4400
 growth 5860/7270/5720 5630/5380/5360 6520/5720/5280 4250/3650/3270
 reads_cpu - 19.1/17.8/18 19.9/18/18.6 19/18.1/19
 overwrites_cpu - 25.4/24.9/24.3 26.4/24.4/25.5 18.5/17.5/18.1
 first_writes_cpu - 25.2/25.8/25.7 28.6/27.4/28.5 23.7/23.8/24
 large_reads_cpu - 492/494/427 509/495/431 1050/915/941
 growth_cpu - 854/1000/1020 830/986/994 1110/1210/1420
host file: thick atsfs
 stolen_percent 8.03/6.71/11.1 6.2/8.04/10.8
 reads 267k/272k/277k 477k/445k/416k
 overwrites 281k/270k/236k 496k/467k/491k
 first_writes 268k/269k/262k 277k/257k/267k
 large_reads 4300/4770/4490 4080/4500/4080
 growth 5030/5410/4990 4910/5020/4010
 reads_cpu 39.1/38.5/38.6 18/18.7/19.2
 overwrites_cpu 38.9/38.8/40.5 15.4/16.3/15.8
 first_writes_cpu 39/38.6/39.1 23.9/24.5/24.2
 large_reads_cpu 1410/1310/1350 917/950/1060
 growth_cpu 928/912/962 1230/1120/1460
host-five-keys vhost: thick atsfs
 stolen_percent 2.44/4.35/3.76 2.01/2.52/3.7
 reads 556k/550k/559k 595k/626k/564k
 overwrites 459k/434k/442k 647k/623k/615k
 first_writes 415k/418k/395k 297k/322k/280k
 reads_cpu 19.2/19.2/19 25.4/25.1/25.1
 overwrites_cpu 25.9/26.1/25.7 23.7/24.1/23.9
 first_writes_cpu 25.8/26.2/25.8 22.6/23.3/21.9
host-two-keys vhost: thick atsfs
 stolen_percent 6.8/0.77 0.28/0.03
 reads 480k/621k 353k/367k
 overwrites 434k/490k 402k/460k
 first_writes 397k/441k 237k/223k
 reads_cpu 20/18.3 23.2/23.1
 overwrites_cpu 26.4/25.1 25.2/25
 first_writes_cpu 25.8/24.3 18.8/18.3
database vhost: thick atsfs
 stolen_percent 0/0/0 0/0/0
 rate 2730/2580/2740 2540/2410/2490
 cpu 83.2/85.7/82.5 127/136/131
idle-guests vhost: thick atsfs
 stolen_percent 0/0/0 0/0/0
 p50_ms 0.643/0.598/0.582 0.578/0.537/0.504
 p99_ms 1.21/1.08/1.19 0.987/0.946/0.897
 p999_ms 3.11/4.01/4 2.95/1.82/7.08
 cpu 274/250/243 216/201/176
```
