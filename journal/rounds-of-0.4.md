# Every round of release 0.4

`atsfs` is 8b4356e5 with default settings, on the polling array at 200 us and one virtual machine with 32 EPYC cores. Each scenario ran once and alone, one after the other. [The manual](../docs/performance.md#how-to-repeat-it) has the commands.
A cell has its rounds in order. 74c6d2d4 is the code before [the work on the cold tail](cold-tail.md), and took turns with the others. `direct` is the bare LUN.

QEMU's FUSE exports, which are `thick` and `qcow2` for files, gave wrong answers in both of their scenarios. Their times count anyway. No other subject gave one.

**The earlier doubt about the sockets' rates is settled.** [46a540c6's rounds](rounds-after-the-scheduler.md) had been disturbed. In five alternating rounds of another run, 74c6d2d4 made 1.45 of thick's reads (worst 1.25) and 1.88 of its overwrites (1.78), and b94ca050 made 1.42 and 1.89.

## Each target, and what stops it

Ratios are to thick with the same kind of export: the median, and the worst round.

| | 0.4 | Must | The limit, and its measurement |
|---|---|---|---|
| The number | 1.21 (1.25) | 0.90: **missed** | The bare LUN has 0.63, so 0.90 leaves a server 0.31 ms in the p99. Thick takes 0.41 and we 0.63. A write wakes our threads 5.0 times against 3.0, because it goes through its ring proxy and back, and it costs three commands. The proxy is what keeps a tenant's memory from stopping the daemon, so it stays. [Where the time goes](where-the-time-goes.md#release-04) |
| On fresh clones, to a qcow2 overlay | 0.57 (0.58) | 0.42: **missed** | 0.42 is 1.14 ms, which is less than our 1.29 into a hole. The second visit [takes only 7 us](cold-tail.md#fresh-clones). The rest of the gap to a hole's p99 is not explained. |
| On a file export | 1.05 (1.14) | 0.90: **missed** | QEMU's side of FUSE costs alike for both: 6.3 wake-ups against 6.1, and 135 us in the kernel. Our server computes for 165 us against 74. That is [cold code](cold-wake.md), spread thin, and no limit of the hardware. |
| Cold maps, no reserve, 99% full | 1.36 (1.37) | 1.1: **missed** | It cannot be less than the warm number. Beyond that, 1.2% of writes [give up on the core's baton](cold-tail.md#what-stands-in-the-way). 74c6d2d4 had 1.59 (1.64). |
| Reads a second | 1.51 (1.50) | 1.4: met | |
| Overwrites | 1.84 (1.83) | 1.7: met | |
| First writes | 0.87 (0.85) | 1.1: **missed** | One thread maps all of a host's blocks, and [was 89% busy](busy-rates.md#first-writes) at 340,000 a second. 1.1 needs 453,000. A second such thread needs a journal of its own, which is a new format. 74c6d2d4 had 0.82 (0.76). |
| Five keys: reads | 1.05 (0.96) | 1.1: **missed** | The simulated array has one thread for each session, and [those five are 96% busy](busy-rates.md#few-keys). Thick has sixteen. Up to 9% of this scenario's time was stolen. |
| Overwrites | 1.34 (1.29) | 1.3: met at the median | |
| First writes | 0.75 (0.74) | 1.0: **missed** | Both of those limits |
| Reads of 1 MiB | 0.91 (0.83) | 0.95: **missed** | We take 1,050 us of processor time against 546: the proxy copies the data, and only we compute digests. Rounds differ by more than the miss: 74c6d2d4 had 0.99 (0.88) with the same read path. |
| Growth by 1 MiB | 0.72 (0.71) | 0.95: **missed** | The same copy and digests: 1,450 us against 906. Each MiB also costs two commands. 74c6d2d4 had 0.75 (0.71). |
| CPU time of a quiet first write | 1.79 (1.89) | 1.0: **missed** | Our 153 us in the kernel, for five wake-ups, are more than all of thick's 141. |

## time-spent vhost

| | direct | thick | qcow2 | 74c6d2d4 | atsfs |
|---|---|---|---|---|---|
| `stolen_percent` | 0.32, 0.3, 0.17 | 0.17, 0.33, 0.05 | 1.65, 0.85, 0.13 | 2.82, 1.01, 0.19 | 0.42, 1.21, 0.83 |
| `storm_p50_ms` | 0.387, 0.383, 0.379 | 0.602, 0.606, 0.582 | 0.618, 0.631, 0.59 | 0.737, 0.766, 0.709 | 0.75, 0.741, 0.754 |
| `storm_p99_ms` | 0.676, 0.655, 0.651 | 1.07, 1.08, 1.02 | 3.64, 1.12, 1.04 | 1.24, 1.29, 1.19 | 1.29, 1.31, 1.27 |
| `storm_p999_ms` | 0.901, 0.95, 0.909 | 1.41, 1.59, 1.48 | 5.96, 1.7, 1.52 | 1.71, 1.61, 1.47 | 1.74, 1.79, 1.61 |
| `storm_server_kernel_us` |  | 95.9, 91.3, 88.4 | 103, 91.5, 82.2 | 140, 155, 139 | 141, 154, 153 |
| `storm_server_queued_us` |  | 92.6, 95.4, 86.7 | 106, 103, 89.6 | 107, 120, 109 | 111, 119, 118 |
| `storm_server_user_us` |  | 44.6, 53.9, 46.7 | 62.1, 63.5, 59.4 | 97.6, 108, 101 | 94.9, 106, 102 |
| `storm_server_wakes` |  | 3, 3, 2.97 | 3.16, 3, 3 | 4.9, 4.96, 4.99 | 4.9, 5.05, 4.97 |
| `storm_array_queued_us` | 25.7, 24.6, 24.1 | 45.2, 47.2, 44.8 | 50.7, 48.5, 44.5 | 104, 115, 102 | 108, 117, 112 |
| `job_half_s` | 0.62, 0.62, 0.619 | 0.961, 1.06, 0.99 | 1.07, 1.09, 1.03 | 1.18, 1.14, 1.11 | 1.08, 1.14, 1.14 |
| `job_most_s` | 0.624, 0.624, 0.621 | 0.968, 1.07, 1 | 1.08, 1.1, 1.04 | 1.2, 1.16, 1.12 | 1.1, 1.16, 1.14 |
| `job_last_s` | 0.627, 0.63, 0.624 | 0.979, 1.07, 1.01 | 1.09, 1.1, 1.04 | 1.21, 1.18, 1.13 | 1.11, 1.17, 1.16 |
| `job_p99_ms` | 0.709, 0.717, 0.725 | 1.08, 1.28, 1.12 | 1.33, 1.28, 1.2 | 1.93, 1.76, 1.69 | 1.46, 1.81, 1.67 |
| `job_guest_user_us` | 31.9, 30, 33 | 17.4, 25.2, 22.4 | 23, 20.9, 18.3 | 21.1, 21.9, 20.7 | 18.9, 21.1, 20.4 |
| `job_guest_kernel_us` | 51.7, 52.2, 49.4 | 33.1, 30.6, 30.6 | 33.3, 34.1, 33.1 | 30.7, 27.8, 26.7 | 30, 27.4, 31.5 |
| `job_guest_queued_us` | 31.7, 32.9, 32.8 | 55.3, 60.4, 59.9 | 55.2, 62.8, 61.9 | 73.4, 75.2, 71.5 | 69, 74.5, 72.1 |
| `job_server_user_us` |  | 40.4, 51.9, 43.9 | 61.1, 58.3, 55.7 | 89.6, 91.9, 88.1 | 78, 91.3, 85.6 |
| `job_server_kernel_us` |  | 110, 107, 104 | 111, 111, 101 | 141, 142, 139 | 134, 140, 143 |
| `job_server_queued_us` |  | 118, 135, 129 | 125, 144, 143 | 118, 119, 116 | 104, 118, 116 |
| `job_server_wakes` |  | 2.56, 2.51, 2.57 | 2.48, 2.54, 2.59 | 4.73, 4.87, 4.91 | 4.62, 4.87, 4.74 |
| `job_array_user_us` | 19.8, 23.2, 23.2 | 22.3, 25, 26 | 24.3, 23.5, 25.2 | 48, 48.5, 46.3 | 42.3, 50.3, 45.2 |
| `job_array_kernel_us` | 78, 73.3, 73.2 | 89.5, 93.7, 87 | 95.8, 96.2, 87.7 | 77, 78.7, 77.7 | 71.7, 76.3, 77.7 |
| `job_array_queued_us` | 56.7, 57.5, 57.7 | 68.1, 79.3, 72.4 | 76.9, 79.1, 75.6 | 225, 250, 243 | 194, 251, 225 |
| `last_server_queued_us` |  | 128, 149, 142 | 135, 153, 149 | 123, 127, 121 | 108, 126, 119 |

## time-spent file

| | thick | qcow2 | atsfs |
|---|---|---|---|
| `stolen_percent` | 0.39, 3.62, 0.54 | 1.35, 5.21, 3.69 | 0.48, 0.23, 2.62 |
| `storm_p50_ms` | 0.934, 0.942, 0.946 | 1.7, 1.81, 1.87 | 1.04, 1.07, 1.16 |
| `storm_p99_ms` | 1.73, 1.7, 1.68 | 4.65, 3.6, 3.7 | 1.74, 1.79, 1.92 |
| `storm_p999_ms` | 2.29, 2.24, 2.2 | 9.9, 4.92, 5.18 | 2.11, 2.24, 2.39 |
| `storm_guest_kernel_us` | 135, 134, 137 | 148, 156, 154 | 131, 127, 139 |
| `storm_guest_queued_us` | 192, 197, 167 | 251, 280, 293 | 251, 267, 292 |
| `storm_guest_wakes` | 6.1, 6.12, 5.25 | 6.21, 6.23, 6.23 | 6.3, 6.3, 6.28 |
| `storm_server_kernel_us` | 142, 144, 146 | 261, 285, 290 | 143, 145, 155 |
| `storm_server_queued_us` | 178, 181, 179 | 350, 379, 393 | 93.5, 100, 105 |
| `storm_server_user_us` | 73.5, 73.4, 76.4 | 137, 133, 142 | 159, 165, 175 |
| `storm_server_wakes` | 4.29, 4.28, 4.28 | 6.07, 6, 5.99 | 3.83, 3.81, 3.71 |
| `job_last_s` | 1.5, 1.59, 1.59 | 2.61, 2.74, 2.75 | 1.42, 1.44, 1.47 |

## storm-unready vhost

| | thick | 74c6d2d4 | atsfs |
|---|---|---|---|
| `stolen_percent` | 0.02, 0.02, 0.02 | 0.02, 0.02, 0.04 | 0.02, 0.02, 0.03 |
| `p50_ms` | 0.598, 0.594, 0.627 | 0.815, 0.815, 0.918 | 0.75, 0.799, 0.872 |
| `p99_ms` | 1.05, 1.03, 1.11 | 1.61, 1.64, 1.82 | 1.33, 1.4, 1.52 |
| `p999_ms` | 1.3, 1.32, 1.38 | 2.42, 2.64, 3.75 | 1.97, 3.34, 2.04 |
| `commands_per_write` | 1, 1, 1 | 5.61, 5.63, 5.59 | 4.78, 4.77, 4.75 |
| `cpu_us` | 134, 132, 141 | 272, 280, 313 | 226, 245, 268 |
| `pool_waits` |  | 0, 0, 0 | 0, 0, 0 |
| `maps_read_kib` |  | 30.8k, 33.3k, 31.4k | 0, 0, 0 |

## storm-clones vhost

| | thick | overlay | atsfs |
|---|---|---|---|
| `stolen_percent` | 0.02, 0.03, 0.05 | 0.05, 0.05, 0.25 | 0.06, 0.06, 0.08 |
| `p50_ms` | 0.639, 0.639, 0.639 | 1.56, 1.6, 1.7 | 0.848, 0.877, 0.938 |
| `p99_ms` | 1.13, 1.09, 1.12 | 2.72, 2.65, 3.1 | 1.47, 1.55, 1.77 |
| `p999_ms` | 1.49, 1.43, 1.41 | 4.85, 3.39, 17 | 2.42, 3.96, 5.57 |
| `commands_per_write` | 1, 1, 1 | 2, 1.98, 1.98 | 3.21, 3.26, 3.27 |

## storm-no-fua vhost

| | thick | atsfs |
|---|---|---|
| `stolen_percent` | 0.05, 0.02, 0.02 | 0.05, 0.05, 0.04 |
| `p50_ms` | 0.672, 0.643, 0.655 | 1.38, 1.44, 1.39 |
| `p99_ms` | 1.21, 1.13, 1.16 | 2.13, 2.24, 2.21 |
| `p999_ms` | 1.53, 1.42, 1.43 | 2.7, 2.67, 2.69 |
| `commands_per_write` | 1, 1, 1 | 6.2, 6.25, 6.27 |

## storm-failing vhost

| | thick | atsfs |
|---|---|---|
| `stolen_percent` | 0.03, 0.02, 0.01 | 0.03, 0.01, 0.02 |
| `p50_ms` | 0.635, 0.627, 0.618 | 0.774, 0.737, 0.791 |
| `p99_ms` | 1.12, 1.09, 1.09 | 1.32, 1.31, 1.41 |
| `p999_ms` | 1.52, 1.39, 1.42 | 1.93, 1.94, 2.05 |

## host vhost

| | direct | thick | qcow2 | 74c6d2d4 | atsfs |
|---|---|---|---|---|---|
| `stolen_percent` | 0.86, 1.28, 1.21 | 0.94, 1.33, 1.16 | 1.31, 0.52, 1 | 0.62, 0.59, 1.38 | 0.94, 1.44, 1.27 |
| `reads_16` | 1280k, 1240k, 1220k | 598k, 595k, 584k | 565k, 600k, 567k | 897k, 885k, 859k | 909k, 897k, 876k |
| `overwrites_16` | 1300k, 1300k, 1270k | 490k, 485k, 478k | 457k, 470k, 454k | 916k, 918k, 862k | 903k, 886k, 899k |
| `first_writes_16` | 932k, 959k, 938k | 411k, 412k, 435k | 350k, 365k, 336k | 336k, 352k, 332k | 357k, 350k, 383k |
| `large_reads` | 7350, 7370, 6900 | 5850, 4780, 6300 | 5960, 5860, 7250 | 5790, 5200, 5560 | 5320, 6430, 5250 |
| `growth` | 5040, 5790, 7120 | 5030, 6310, 6250 | 6090, 5900, 5510 | 4480, 4740, 4460 | 4710, 4550, 4450 |
| `reads_16_cpu_us` |  | 18.7, 18.4, 19 | 19.5, 18.8, 20 | 19, 19.2, 18.8 | 18.9, 18.5, 19 |
| `overwrites_16_cpu_us` |  | 25.1, 25.3, 25.6 | 26.9, 26.5, 26.9 | 18.2, 18.5, 18.6 | 18, 18.5, 18.1 |
| `first_writes_16_cpu_us` |  | 25.3, 25.2, 25 | 29, 29.2, 29 | 24.3, 25.3, 24.8 | 24.5, 25, 25.1 |
| `large_reads_cpu_us` |  | 546, 640, 482 | 546, 543, 451 | 977, 1060, 1010 | 1050, 946, 1100 |
| `growth_cpu_us` |  | 1100, 849, 906 | 916, 951, 916 | 1390, 1380, 1580 | 1450, 1460, 1430 |

## host file

| | thick | qcow2 | atsfs |
|---|---|---|---|
| `stolen_percent` | 0.14, 0.09, 0.14 | 0.04, 0.17, 0.09 | 0.26, 0.61, 0.17 |
| `reads_16` | 327k, 326k, 326k | 349k, 350k, 349k | 528k, 515k, 561k |
| `overwrites_16` | 308k, 310k, 307k | 311k, 304k, 303k | 560k, 554k, 504k |
| `first_writes_16` | 299k, 291k, 301k | 269k, 259k, 265k | 333k, 348k, 338k |
| `large_reads` | 4130, 4340, 4200 | 4760, 4950, 4420 | 6260, 6280, 5490 |
| `growth` | 4810, 4920, 5080 | 4970, 5180, 5130 | 5680, 5070, 5400 |
| `reads_16_cpu_us` | 36.8, 37.2, 37.4 | 33.9, 33.7, 34.1 | 17.4, 17.8, 16.6 |
| `overwrites_16_cpu_us` | 38.5, 38.1, 38.6 | 38.6, 39.5, 39.7 | 14, 14.1, 15.4 |
| `first_writes_16_cpu_us` | 38.5, 39.3, 38 | 41.3, 42.5, 41.9 | 21.2, 21.1, 20.8 |
| `large_reads_cpu_us` | 1460, 1380, 1410 | 1080, 1040, 1160 | 948, 989, 977 |
| `growth_cpu_us` | 984, 971, 957 | 974, 928, 903 | 1230, 1340, 1240 |

## host-five-keys vhost

| | thick | atsfs |
|---|---|---|
| `stolen_percent` | 3.39, 9.42, 4.36 | 2.89, 5.32, 2.89 |
| `reads_16` | 516k, 414k, 532k | 543k, 485k, 511k |
| `overwrites_16` | 424k, 404k, 398k | 545k, 542k, 570k |
| `first_writes_16` | 389k, 395k, 380k | 290k, 291k, 304k |

## host-two-keys vhost

| | thick | atsfs |
|---|---|---|
| `stolen_percent` | 1.96, 0.93, 0.91 | 0.06, 0.03, 0.06 |
| `reads_16` | 559k, 596k, 592k | 339k, 304k, 344k |
| `overwrites_16` | 450k, 478k, 470k | 346k, 373k, 413k |
| `first_writes_16` | 422k, 385k, 436k | 238k, 261k, 258k |

## host-five-keys file

| | atsfs |
|---|---|
| `stolen_percent` | 0.09, 0.32, 0.8 |
| `reads_16` | 445k, 441k, 428k |
| `overwrites_16` | 479k, 472k, 462k |
| `first_writes_16` | 291k, 305k, 273k |

## host-two-keys file

| | atsfs |
|---|---|
| `stolen_percent` | 0.09, 0.2, 0.06 |
| `reads_16` | 287k, 283k, 316k |
| `overwrites_16` | 330k, 303k, 320k |
| `first_writes_16` | 211k, 214k, 240k |

## database vhost

| | thick | qcow2 | atsfs |
|---|---|---|---|
| `stolen_percent` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| `database` | 2730, 2740, 2640 | 2830, 2740, 2720 | 2430, 2400, 2420 |
| `database_cpu_us` | 85.3, 85.9, 96.1 | 77.6, 87.5, 83.7 | 141, 144, 141 |

## idle-guests vhost

| | thick | qcow2 | atsfs |
|---|---|---|---|
| `stolen_percent` | 0, 0.08, 0.19 | 0, 0.71, 0.16 | 0.01, 0, 0.15 |
| `p50_ms` | 0.639, 0.778, 0.754 | 0.651, 1.03, 0.811 | 0.565, 0.573, 0.717 |
| `p99_ms` | 1.22, 3.1, 4.15 | 1.32, 8.65, 4.55 | 1.09, 0.979, 3.57 |
| `cpu_us` | 276, 340, 329 | 287, 391, 357 | 220, 234, 294 |
