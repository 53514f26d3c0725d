# Every round after the scheduler and the cold wake

These are of 46a540c6 with default settings, on the polling array and one virtual machine with 32 EPYC cores. Each scenario ran once and alone. [The manual](../docs/performance.md#how-to-repeat-it) has the commands.
A cell has its rounds in order. `backup-night` was left out for lack of time.

**`host` was disturbed:** the hypervisor stole 5% to 16% of the time, and our rates fell most in the rounds in which it stole most. Only the second round comes near [those of 5c9f43a1](rounds-of-the-flat-path.md).
That commit did not run beside it, so a regression is not ruled out.

## time-spent vhost 200us

| | direct | thick | qcow2 | atsfs |
|---|---|---|---|---|
| `stolen_percent` | 7.38, 1.24, 1.62 | 7.07, 1.28, 3.74 | 0.08, 2.3, 1.11 | 0.16, 2.04, 2.2 |
| `array_late_percent` | 1.21, 0.18, 0.25 | 1.45, 0.26, 0.82 | 0.01, 0.54, 0.21 | 0.64, 1.66, 2.01 |
| `storm_p50_ms` | 0.391, 0.387, 0.395 | 0.627, 0.602, 0.614 | 0.573, 0.623, 0.627 | 0.68, 0.717, 0.762 |
| `storm_p99_ms` | 0.643, 0.664, 0.692 | 1.1, 1.06, 1.06 | 3.39, 1.09, 1.1 | 1.12, 1.21, 1.26 |
| `storm_p999_ms` | 0.86, 0.946, 1.01 | 1.34, 1.44, 1.36 | 5.67, 1.45, 1.51 | 1.47, 1.62, 1.69 |
| `storm_guest_kernel_us` | 50.2, 52.7, 50.9 | 42.4, 44.9, 40.2 | 40.1, 41.6, 41.7 | 40.3, 40.3, 45.7 |
| `storm_guest_queued_us` | 32, 31.8, 33.3 | 59.7, 57.4, 59.1 | 50.6, 59.8, 60.9 | 60.8, 68.2, 76.4 |
| `storm_guest_user_us` | 46.9, 49.4, 51.7 | 37.8, 35, 42.2 | 30.2, 38.8, 38.2 | 33.7, 37.8, 39.7 |
| `storm_guest_wakes` | 2.15, 2.15, 2.15 | 2.17, 2.16, 2.17 | 2.15, 2.17, 2.17 | 2.46, 2.46, 2.45 |
| `storm_server_kernel_us` |  | 101, 91.8, 92.9 | 98.4, 93.8, 94.7 | 130, 140, 149 |
| `storm_server_queued_us` |  | 99.1, 93.8, 96.3 | 92.9, 98.3, 99.8 | 95.3, 110, 119 |
| `storm_server_user_us` |  | 48.9, 51.7, 49.4 | 52.2, 57.5, 58.2 | 90, 111, 111 |
| `storm_server_wakes` |  | 2.99, 2.98, 2.96 | 3.15, 2.99, 3 | 4.91, 5.04, 4.98 |
| `storm_array_kernel_us` | 65.8, 61.6, 63.6 | 85.5, 84.2, 82.6 | 80.2, 81.8, 84.1 | 63.6, 68.2, 70.4 |
| `storm_array_queued_us` | 25.5, 25.1, 25.9 | 47.1, 46.7, 48.3 | 45.4, 47.9, 48.4 | 94.4, 108, 114 |
| `storm_array_user_us` | 17.6, 21.8, 21.8 | 20.7, 22.7, 25.8 | 21.9, 25.6, 24.8 | 33.8, 36.6, 37.7 |
| `storm_array_wakes` | 2.03, 2.04, 2.03 | 2.4, 2.42, 2.41 | 2.53, 2.4, 2.4 | 2.59, 2.65, 2.58 |
| `job_half_s` | 0.696, 0.635, 0.639 | 1.09, 1.05, 1.1 | 1.01, 1.1, 1.1 | 1.02, 1.14, 1.14 |
| `job_most_s` | 0.705, 0.641, 0.645 | 1.1, 1.05, 1.11 | 1.02, 1.1, 1.11 | 1.04, 1.15, 1.16 |
| `job_last_s` | 0.716, 0.645, 0.65 | 1.11, 1.06, 1.12 | 1.02, 1.11, 1.12 | 1.04, 1.16, 1.17 |
| `job_p50_ms` | 0.418, 0.401, 0.403 | 0.659, 0.664, 0.684 | 0.651, 0.688, 0.705 | 0.635, 0.688, 0.688 |
| `job_p99_ms` | 1.13, 0.807, 0.836 | 1.7, 1.29, 1.54 | 1.13, 1.49, 1.32 | 1.44, 1.84, 1.86 |
| `job_p999_ms` | 2.1, 1.21, 1.22 | 3.01, 1.79, 2.33 | 1.37, 2.38, 1.84 | 2.34, 3.11, 2.95 |
| `job_guest_kernel_us` | 50.7, 47.6, 51.7 | 33, 32, 33 | 29.4, 32.6, 32.4 | 23.7, 26.9, 28.7 |
| `job_guest_queued_us` | 32.5, 33.2, 31.5 | 47.1, 61.2, 58.4 | 63.9, 60.8, 69.4 | 66.9, 71.7, 75.3 |
| `job_guest_user_us` | 37.8, 37, 35.2 | 21.7, 21.7, 21.7 | 17.2, 22.4, 22.6 | 20.9, 21.9, 19.8 |
| `job_guest_wakes` | 1.21, 1.2, 1.21 | 1.13, 1.18, 1.16 | 1.22, 1.18, 1.2 | 1.35, 1.34, 1.36 |
| `job_server_kernel_us` |  | 113, 107, 111 | 99.1, 114, 111 | 125, 141, 142 |
| `job_server_queued_us` |  | 106, 135, 134 | 146, 142, 158 | 96.4, 115, 115 |
| `job_server_user_us` |  | 51.5, 49.6, 50.6 | 51.1, 56.1, 53.1 | 74.4, 90.6, 88.9 |
| `job_server_wakes` |  | 2.39, 2.53, 2.48 | 2.65, 2.54, 2.58 | 4.71, 4.91, 4.92 |
| `job_array_kernel_us` | 83.5, 76, 77.7 | 96.8, 92.7, 93.7 | 86.7, 93.8, 91.3 | 68.5, 75.5, 74.3 |
| `job_array_queued_us` | 58.1, 57.5, 56.3 | 66.3, 75.5, 75.4 | 75, 77.1, 79.1 | 207, 247, 262 |
| `job_array_user_us` | 21.7, 23.7, 24.3 | 21.3, 24, 26.7 | 21.8, 24.8, 27 | 41.5, 49.8, 51.3 |
| `job_array_wakes` | 2.05, 2.06, 2.06 | 2.24, 2.27, 2.25 | 2.3, 2.26, 2.26 | 2.64, 2.74, 2.73 |
| `last_guest_kernel_us` | 55, 58.3, 53.3 | 38.3, 38.3, 31.7 | 30, 33.3, 33.3 | 33.3, 30, 21.7 |
| `last_guest_queued_us` | 35.1, 33.6, 31.8 | 51.1, 61.5, 59.6 | 65.1, 60.7, 69.7 | 69.5, 72.3, 75 |
| `last_guest_user_us` | 33.3, 28.3, 36.7 | 20, 15, 20 | 18.3, 21.7, 23.3 | 16.7, 16.7, 30 |
| `last_guest_wakes` | 1.21, 1.2, 1.21 | 1.13, 1.18, 1.15 | 1.22, 1.17, 1.19 | 1.34, 1.32, 1.34 |
| `last_server_kernel_us` |  | 112, 110, 128 | 105, 115, 118 | 128, 165, 150 |
| `last_server_queued_us` |  | 112, 147, 141 | 157, 148, 162 | 99, 118, 121 |
| `last_server_user_us` |  | 50, 45, 35 | 46.7, 58.3, 51.7 | 76.7, 68.3, 81.7 |
| `last_server_wakes` |  | 2.39, 2.56, 2.49 | 2.67, 2.54, 2.59 | 4.71, 4.89, 4.97 |

## host vhost 200us

| | thick | atsfs |
|---|---|---|
| `stolen_percent` | 11.8, 6.05, 13.6 | 11.5, 5.45, 16.3 |
| `array_late_percent` | 81.2, 79.7, 81 | 68.5, 56.1, 70.7 |
| `reads_16` | 589000, 611000, 622000 | 793000, 880000, 458000 |
| `reads_16_cpu_us` | 18.8, 18.5, 18.6 | 19.7, 19, 22.8 |
| `overwrites_16` | 461000, 427000, 329000 | 494000, 882000, 368000 |
| `overwrites_16_cpu_us` | 26.1, 26.3, 27.6 | 22.4, 18.3, 22.3 |
| `first_writes_16` | 321000, 419000, 295000 | 255000, 273000, 243000 |
| `first_writes_16_cpu_us` | 28.1, 25.4, 28.5 | 25.3, 24.3, 24.8 |
| `large_reads` | 6080, 6310, 6140 | 5770, 6110, 5530 |
| `large_reads_cpu_us` | 513, 492, 500 | 963, 966, 960 |
| `growth` | 5330, 6190, 5090 | 4670, 5250, 5450 |
| `growth_cpu_us` | 818, 867, 1020 | 1240, 1400, 1310 |

## storm-clones vhost 200us

| | thick | overlay | atsfs |
|---|---|---|---|
| `stolen_percent` | 0.02, 0.02, 0.05 | 0.02, 0.34, 5.46 | 0.03, 0.03, 0.11 |
| `array_late_percent` | 0.01, 0.01, 0.03 | 0.02, 0.13, 2.12 | 0.04, 0.1, 0.21 |
| `p50_ms` | 0.602, 0.598, 0.623 | 1.43, 1.61, 1.61 | 0.778, 0.811, 0.868 |
| `p99_ms` | 1.07, 1.01, 1.13 | 2.42, 2.72, 10.4 | 1.32, 1.45, 1.59 |
| `p999_ms` | 1.39, 1.28, 1.6 | 4.36, 3.6, 18.1 | 2.05, 3.77, 4.03 |
| `bystander_p99_ms` | 1.04, 1.03, 1.14 | 1.29, 1.49, 6.62 | 1.15, 1.28, 1.39 |
| `commands_per_write` | 1, 1, 1 | 2, 1.98, 1.98 | 3.22, 3.25, 3.26 |
| `blocks_zeroed` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

## storm file 200us

| | thick | atsfs |
|---|---|---|
| `stolen_percent` | 0.02, 0.03, 3.67 | 0.03, 0.03, 0.1 |
| `array_late_percent` | 0.02, 0.01, 1.58 | 0.05, 0.09, 0.13 |
| `wrong_answers` | yes |  |
| `p50_ms` | 0.979, 0.971, 0.999 | 1.11, 1.13, 1.12 |
| `p99_ms` | 1.81, 1.73, 6.52 | 1.84, 1.88, 1.89 |
| `p999_ms` | 2.54, 2.29, 14.9 | 2.34, 2.33, 2.54 |
| `bystander_p99_ms` | 1.61, 1.63, 6.46 | 1.44, 1.47, 1.51 |
| `commands_per_write` | 1, 1, 1 | 3.13, 3.14, 3.17 |
| `cpu_us` | 200, 198, 208 | 252, 254, 253 |
| `sends_flushes` | 1, 1, 1 | 1, 1, 1 |
| `claims` |  | 363, 376, 388 |
| `lost_percent` |  | 0.82, 0.265, 0.513 |
| `pool_waits` |  | 0, 0, 0 |
| `maps_read_kib` |  | 0, 0, 0 |

## deletion fuse 1ms

| | atsfs |
|---|---|
| `moved_per_changed_byte` | 3.45 |
| `moved_in_all_per_changed_byte` | 6.9 |
| `night_hours` | 1.12 |
| `space_per_changed_byte` | 3 |

## bad-week fuse 200us

| | atsfs |
|---|---|
| `stolen_percent` | 3.89 |
| `array_late_percent` | 12.8 |
| `status_status_s` | 0.15 |
| `status_status_mib` | 8.77 |
| `status_check_s` | 2.26 |
| `few-keys_keys_2_paths` | 241 |
| `controller_resets` | 1 |
| `controller_key_changes` | 351 |
| `controller_longest_s` | 3.15 |
| `restart-all_resets` | 0 |
| `restart-all_key_changes` | 4 |
| `restart-all_longest_s` | 0.277 |
| `power-cut_mounted_s` | 33.4 |
| `power-cut_writable_s` | 54 |
| `power-cut_resets` | 1 |
| `power-cut_key_changes` | 1340 |
| `many-deaths_writable_s` | 20.3 |
| `many-deaths_resets` | 1 |
| `many-deaths_key_changes` | 64 |
| `many-deaths_longest_s` | 0.177 |
| `destroyed-pages_slots_s` | 19.8 |
| `destroyed-pages_leases_s` | 19.5 |
| `destroyed-pages_names_s` | 4.11 |
| `destroyed-pages_errors` | 0 |
| `destroyed-pages_longest_s` | 0.73 |

## Sharing an array, at 1447be47

These had `--mount-option=--zero-ahead=0`, and three fleets ran at once, each on cores of its own. A round is the quiet guests' p99 in ms from the third second, and then their p99 in the calm.
With the first second, the floods' p99 was 36 to 66 ms.

| At 1 ms | Rounds |
|---|---|
| Floods of 4 KiB on sockets, with the array 100% used | 4.33 / 1.84, 3.90 / 1.88, 4.13 / 1.82 |
| Of 1 MiB, 99% used | 3.79 / 1.88, 3.69 / 1.93, 3.95 / 1.93 |
| Of 4 KiB on files | 4.82 / 1.98, 4.42 / 1.97, 4.82 / 1.92 |
| Of 1 MiB on files | 3.74 / 1.99, 3.46 / 2.07, 3.82 / 2.07 |
| Thick: 4 KiB; 1 MiB | 170 / 1.72; 464 / 1.75 |
| Floods of 4 KiB on sockets, at 5 ms | 14.1 / 5.8 |
| Every chore, 70% used | 6.39 / 1.84, 5.80 / 2.03 |
| A boot storm: reads of the template | 1.02, 1.04, 1.03 |
| A lone guest, of 10,000 a second | 9,986, 9,972, 9,981 |
