# Every round behind the manual's figures

These are of ca7398d8, as `bench/release.py` printed them. "previous" is c9a541fd, "baseline" is 7bd3b4c, and "direct" is the bare LUN. No round was dropped or repeated.
The programs were built beforehand with the release preset. `number` and `rates` ran on one virtual machine, and the rest on another.
`conditions` and `failures` took turns with each other, as did `space` and the chores. Our time limits ended `neighbours` and `large` in their third rounds.

Taking turns has a price: short scenarios run while other volumes fill their reserves. That may be why `many-snapshots` and `small-writes` are slower than [before](speed-with-defaults.md).

```text
storm vhost 200us: stolen_percent p50_ms p99_ms p999_ms commands_per_write
 direct 0.04/0.02/0.02 0.391/0.391/0.385 0.725/0.659/0.651 1/0.868/0.831 1.01/1.01/1
 thick 0.03/0.02/0.04 0.623/0.623/0.623 1.24/1.07/1.09 2.69/1.34/1.38 1/1/1
 qcow2 0.04/0.05/0.02 0.647/0.651/0.618 1.47/1.15/1.07 4.29/1.58/1.4 1.02/1/1
 baseline 0.02/0.03/0.04 0.774/0.782/0.803 1.52/1.35/1.37 4.03/1.77/1.71 2.09/2.09/2.09
 previous 0.03/0.04/0.1 0.881/0.86/0.905 1.54/1.52/1.47 3.11/4.1/1.95 3.09/3.1/3.09
 atsfs 0.06/0.03/0.07 0.75/0.717/0.77 1.41/1.27/1.34 3.24/1.8/4.33 3.16/3.16/3.16
storm file 200us: stolen_percent p50_ms p99_ms p999_ms commands_per_write
 thick 0.1/0.02/0.02 1.01/0.913/0.926 1.92/1.74/1.74 3.38/3.57/3.1 1/1/1
 previous 0.11/0.07/0.05 1.6/1.56/1.56 2.72/2.75/2.7 3.75/4.92/4.85 4.09/4.1/4.1
 atsfs 0.06/0.09/0.06 1.1/1.15/1.14 1.92/2.06/1.96 3.8/4.42/3.11 3.11/3.1/3.1
storm fuse 200us: stolen_percent p50_ms p99_ms p999_ms commands_per_write
 thick 0.12/0.08/0.09 1.01/1.03/1.01 2.01/2.05/2.03 2.85/4.49/5.08 1/1/1
 atsfs 0.02/0.05/0.05 1.08/1.12/1.1 1.93/2.02/1.99 4.69/4.59/5.08 3.1/3.1/3.09
small-writes fuse 200us: aligned_random sector_random aligned_log sector_log misaligned_log appends
 previous 43.4k/41.7k/45.2k 4,590/4,420/4,460 1,870/1,820/2,170 1,060/1,070/1,210 248/251/264 337/354/358
 atsfs 44.9k/38.8k/44.8k 30.8k/28.7k/29.6k 1,760/1,820/2,090 1,720/1,680/2,090 1,630/1,610/1,770 936/920/932
host vhost 200us: stolen_percent reads_16 overwrites_16 first_writes_16 reads_16_cpu_us overwrites_16_cpu_us first_writes_16_cpu_us
 direct 1.57/0.06/0.45 870k/895k/830k 895k/929k/896k 644k/666k/697k - - -
 thick 2.95/0.81/3.87 526k/557k/483k 452k/482k/456k 411k/438k/443k 19.8/19.2/20.6 25.8/25.1/26 26.1/25.7/25.6
 baseline 0/0.03/0 44.7k/57.6k/49.7k 37.6k/42.2k/41.5k 32.4k/34.2k/36.9k 22.1/17.2/20.1 26.3/23.5/23.9 30.6/29.2/26.9
 previous 0.06/0/0 230k/229k/230k 273k/292k/287k 212k/234k/217k 10/9.82/9.81 9.92/8.83/9.08 15.4/13.6/14.4
 atsfs 0.17/0.03/0.06 468k/493k/480k 512k/553k/539k 287k/314k/303k 10.8/10.1/10.2 11.2/10.3/10.4 14.2/12.8/12.9
host file 200us: stolen_percent reads_16 reads_16_cpu_us overwrites_16 overwrites_16_cpu_us first_writes_16 first_writes_16_cpu_us
 thick 1.03/0.21/0.14 330k/330k/335k 35.9/36.2/36.1 317k/316k/327k 37.4/38.4/37.3 317k/302k/315k 36.4/38.3/36.5
 previous 0.06/0.03/0.14 155k/155k/165k 29.6/29.9/28 210k/212k/227k 13.4/13.5/12.7 187k/181k/189k 19.1/19.6/17.7
 atsfs 0.09/0.17/0.09 388k/367k/386k 19.8/21.1/20.2 376k/375k/386k 19/18.9/18.6 251k/257k/257k 23/23.3/22.3
host-two-keys vhost 200us: stolen_percent reads_16 reads_16_cpu_us overwrites_16 overwrites_16_cpu_us first_writes_16 first_writes_16_cpu_us
 thick 9.25/1.67/1.42 438k/551k/551k 21/19.4/19.6 444k/464k/468k 25.8/25.3/25.6 401k/449k/444k 26.2/25.2/25.9
 atsfs 0.11/0.15/0.03 333k/383k/366k 12.9/11.2/11.6 423k/452k/422k 12.2/11.4/11.9 238k/251k/268k 15.6/14.6/14.2
storm-clones vhost 200us: stolen_percent p50_ms p99_ms p999_ms commands_per_write
 thick 0.13/0.05/0.04 0.725/0.692/0.668 1.69/1.23/1.23 3.01/1.63/1.7 1/1/1
 overlay 0.12/0.07/0.05 1.61/1.77/1.68 3.44/3.05/2.95 6.03/3.88/3.93 2/1.98/1.98
 atsfs 0.05/0.04/0.06 0.786/0.86/0.864 1.47/1.55/1.58 2.31/2.28/2.42 3.21/3.22/3.22
storm-snapshots vhost 200us: stolen_percent p50_ms p99_ms p999_ms commands_per_write
 thick 0.04/0.1/0.06 0.762/0.659/0.651 1.78/1.24/1.22 2.85/1.75/1.62 1/1/1
 overlay 0.08/0.09/0.12 1.82/1.69/1.59 3.47/2.93/2.75 5.67/3.87/3.51 1.99/1.98/1.98
 atsfs 0.02/0.05/0.06 0.897/0.913/0.782 1.93/1.93/1.49 2.98/3.01/2.18 3.28/3.2/3.21
clone vhost 200us: stolen_percent calm_longest_ms snapshot_ms first_clone_ms later_clone_ms longest_ms
 atsfs 0.05/0.05/0.05 3.6/3/3.41 28.2/20.8/20.1 51.4/40.9/38.5 51.2/61.3/50.4 2.98/5.41/2.21
many-snapshots vhost 200us: stolen_percent plain_reads reads plain_overwrites overwrites
 atsfs 0.03/0.03/0.03 65.2k/66.3k/59.1k 57.1k/52.2k/61.3k 62.8k/61.4k/55.3k 60.8k/59.5k/65.4k
send fuse 200us: stolen_percent mib_per_s small_changes_ms large_changes_ms calm_p99_ms sending_p99_ms
 direct 0.03/0.03/0 1,210/1,180/1,320 - - - -
 atsfs 0.03/0.03/0.02 1,050/1,380/1,130 132/127/148 190/164/200 2.46/2.54/2.31 3.44/3.6/4.39
night vhost 200us: stolen_percent calm_p99_ms p99_ms commands_s space_back_s
 atsfs 1.03/4.03/4.05 1.41/1.38/1.47 2.82/17.4/3.64 1.57/1.77/1.76 8.68/12.2/9.3
storm vhost 1ms: stolen_percent p50_ms p99_ms p999_ms commands_per_write
 thick 0.09/0.03/0.03 1.47/1.47/1.42 2.08/2/1.87 2.49/2.33/2.15 1/1/1
 atsfs 0.02/0.02/0.02 1.65/1.61/1.6 2.34/2.28/2.2 3.03/2.77/2.49 3.16/3.16/3.16
storm-no-fua vhost 200us: stolen_percent p50_ms p99_ms p999_ms commands_per_write
 thick 0.05/0.02/0.02 0.664/0.676/0.705 1.25/1.26/1.32 1.61/1.73/1.74 1/1/1
 atsfs 0.06/0.07/0.14 1.34/1.44/1.32 2.29/2.46/2.28 3.21/3.24/4 6.25/6.26/6.26
storm-failing vhost 200us: stolen_percent p50_ms p99_ms p999_ms
 thick 0.02/0.03/0.02 0.573/0.672/0.635 1.11/1.29/1.24 1.52/1.91/1.58
 atsfs 0.03/0.02/0.02 0.84/0.93/0.774 1.61/1.67/1.44 2.54/2.59/2.21
many-clones fuse 200us: seconds commands_per_clone
 atsfs 3.39/3.16/3.32 102/103/102
neighbours vhost 200us: stolen_percent alone_p99_ms flood_p99_ms flood_rate large_p99_ms large_rate
 thick 0.06/0.03/0 1.56/0.963/0.881 1.95/1.97 39.6k/42k 4.72/5.28 977/1,060
 atsfs 0.03/0 1.53/0.995 2.29/1.54 151k/177k 3.82/2.56 1,440/1,360
bad-week fuse 200us: status_status_s status_status_mib status_check_s few-keys_keys_2_paths stolen_percent controller_resets controller_key_changes controller_longest_s restart-all_resets restart-all_key_changes restart-all_longest_s power-cut_mounted_s power-cut_writable_s power-cut_resets power-cut_key_changes many-deaths_writable_s many-deaths_resets many-deaths_key_changes many-deaths_longest_s destroyed-pages_slots_s destroyed-pages_leases_s destroyed-pages_names_s destroyed-pages_errors destroyed-pages_longest_s
 atsfs 0.161 8.77 2.5 241 5.26 1 355 3.14 0 3 0.26 33.4 54.7 1 1,320 19.5 1 64 0.226 19.4 17.1 3.95 0 0.0613
fleet-trim fuse 200us: stolen_percent calm_p99_ms p99_ms freed_mib_per_s
 atsfs 0.14 1.86 4.03 2,130
mass-delete fuse 200us: stolen_percent calm_p99_ms p99_ms freed_mib_per_s
 atsfs 3.78 3.54 2.69 4,350
volume-fills fuse 200us: stolen_percent calm_p99_ms p99_ms longest_s
 atsfs 4.68 4.59 5.21 3.52
host vhost 200us: stolen_percent large_reads growth large_reads_cpu_us growth_cpu_us
 direct 0.14/0.06/0 7,680/6,730/8,620 6,460/7,970 - -
 thick 0.17/0.06/0.14 7,200/6,910/6,690 5,710/5,590 482/461/500 946/906
 atsfs 0/0/0 4,640/4,400 4,160/4,090 663/741 1,100/1,110
```

Thick gave wrong answers in both storms through FUSE, and in `host` on files.

| MiB/s at 200 us: `cp` in | Within | Out | `tar c` | `dd` of 4 KiB | `tar x` | Bare writes | Bare reads |
|---|---|---|---|---|---|---|---|
| 1,546 | 1,116 | 1,605 | 15.5 | 5.1 | 7.3 | 2,685 | 2,321 |
| 1,308 | 885 | 1,273 | 12.2 | 5.1 | 7.1 | 2,605 | 2,550 |
| 1,443 | 1,207 | 1,385 | 12.2 | 4.9 | 7.5 | 2,828 | 2,753 |

At 1 ms, once: a pool's start and its refresh took 16.6 s each, allocating a disk 0.106 s, the list 1.48 s, and the plug-in's list 1.38 s.
