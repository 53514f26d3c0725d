| Work                                            | Setting     | atsfs             | Ratio                      | Target  | Verdict           | baseline          | direct            | thick             | qcow2           |
| ----------------------------------------------- | ----------- | ----------------- | -------------------------- | ------- | ----------------- | ----------------- | ----------------- | ----------------- | --------------- |
| The number: first write + fsync, p99 ms         | vhost 200us | 1.36 (1.43)       | 1.01 (1.02) of thick       | <= 1.25 | met               | 1.43 (1.47)       | 0.733 (0.745)     | 1.35 (1.42)       | 2.85 (6.03)     |
| The number: first write + fsync, p99 ms         | vhost 1ms   | 2 (2.13)          | 1.01 (1.09) of thick       | <= 1.25 | met               | 2.72 (2.85)       | 1.43 (1.47)       | 2 (2.07)          | 5.7 (8.29)      |
| The number: first write + fsync, p99 ms         | fuse 200us  | 1.51 (1.55)       | 0.89 (0.938) of thick      | <= 1.25 | met               | 1.48 (1.55)       | 0.635 (0.651)     | 1.66 (1.71)       | 3.67 (4.23)     |
| The number: first write + fsync, p99 ms         | fuse 1ms    | 2.16 (2.26)       | 0.674 (0.698) of thick     | <= 1.25 | met               | 2.88 (3)          | 1.4 (1.44)        | 3.24 (3.31)       | 7.9 (9.24)      |
| The number, against the bare LUN                | vhost 200us | 1.36 (1.43)       | 1.86 (1.94) of direct      |         |                   | 1.43 (1.47)       | 0.733 (0.745)     | 1.35 (1.42)       | 2.85 (6.03)     |
| The number, against the bare LUN                | vhost 1ms   | 2 (2.13)          | 1.41 (1.5) of direct       |         |                   | 2.72 (2.85)       | 1.43 (1.47)       | 2 (2.07)          | 5.7 (8.29)      |
| The number, against the bare LUN                | fuse 200us  | 1.51 (1.55)       | 2.35 (2.44) of direct      |         |                   | 1.48 (1.55)       | 0.635 (0.651)     | 1.66 (1.71)       | 3.67 (4.23)     |
| The number, against the bare LUN                | fuse 1ms    | 2.16 (2.26)       | 1.54 (1.6) of direct       |         |                   | 2.88 (3)          | 1.4 (1.44)        | 3.24 (3.31)       | 7.9 (9.24)      |
| Storm, p99.9 ms                                 | vhost 200us | 3.85 (4.59)       | 0.853 (1.26) of thick      | <= 2    | met               | 3.46 (9.11)       | 1.67 (5.14)       | 4.82 (5.87)       | 5.64 (18.5)     |
| Storm, p99.9 ms                                 | vhost 1ms   | 2.33 (2.7)        | 1.01 (1.23) of thick       | <= 2    | met               | 3.1 (3.24)        | 1.59 (1.71)       | 2.31 (6.03)       | 7.6 (19.7)      |
| Storm, p99.9 ms                                 | fuse 200us  | 1.85 (2.03)       | 0.849 (0.906) of thick     | <= 2    | met               | 1.84 (1.96)       | 0.799 (0.905)     | 2.18 (2.24)       | 4.88 (8.16)     |
| Storm, p99.9 ms                                 | fuse 1ms    | 2.54 (2.7)        | 0.585 (0.629) of thick     | <= 2    | met               | 3.29 (5.34)       | 1.57 (1.62)       | 4.29 (4.55)       | 10.5 (24.1)     |
| Storm, bystanders' p99 ms                       | vhost 200us | 1.08 (1.14)       | 0.93 (1.06) of thick       | <= 1.1  | met               | 1.05 (1.1)        | 0.676 (0.684)     | 1.14 (1.2)        | 1.4 (1.78)      |
| Storm, bystanders' p99 ms                       | vhost 1ms   | 1.81 (1.93)       | 0.994 (1.07) of thick      | <= 1.1  | met               | 1.79 (1.93)       | 1.43 (1.47)       | 1.85 (1.89)       | 2.06 (2.13)     |
| Storm, bystanders' p99 ms                       | fuse 200us  | 1.21 (1.24)       | 0.767 (0.818) of thick     | <= 1.1  | met               | 1.15 (1.18)       | 0.639 (0.651)     | 1.54 (1.59)       | 1.89 (2.02)     |
| Storm, bystanders' p99 ms                       | fuse 1ms    | 1.9 (1.95)        | 0.429 (0.436) of thick     | <= 1.1  | met               | 1.91 (1.96)       | 1.4 (1.43)        | 4.46 (4.55)       | 4.92 (4.98)     |
| Storm, regions claimed                          | vhost 200us | 383 (376)         |                            | >= 1    | met               | 383 (375)         |                   |                   |                 |
| Storm, regions claimed                          | vhost 1ms   | 380 (376)         |                            | >= 1    | met               | 384 (374)         |                   |                   |                 |
| Storm, regions claimed                          | fuse 200us  | 383 (375)         |                            | >= 1    | met               | 380 (375)         |                   |                   |                 |
| Storm, regions claimed                          | fuse 1ms    | 381 (375)         |                            | >= 1    | met               | 382 (375)         |                   |                   |                 |
| Storm, % of claims lost                         | vhost 200us | 0 (0.26)          |                            | <= 1    | met               | 0 (0.262)         |                   |                   |                 |
| Storm, % of claims lost                         | vhost 1ms   | 0 (0)             |                            | <= 1    | met               | 0 (0.763)         |                   |                   |                 |
| Storm, % of claims lost                         | fuse 200us  | 0 (0.266)         |                            | <= 1    | met               | 0 (0.266)         |                   |                   |                 |
| Storm, % of claims lost                         | fuse 1ms    | 0 (0)             |                            | <= 1    | met               | 0 (0)             |                   |                   |                 |
| Storm at 99% full, p99 ms                       | vhost 200us | 1.54 (1.59)       | 1.19 (1.19) of thick       |         |                   | 1.58 (1.67)       |                   | 1.34 (1.36)       |                 |
| Storm at 99% full, p99 ms                       | vhost 1ms   | 2.33 (2.38)       | 1.09 (1.14) of thick       |         |                   | 3.15 (3.16)       |                   | 2.11 (2.13)       |                 |
| Storm at 99% full, p99 ms                       | fuse 200us  | 1.56 (1.63)       | 0.927 (1.01) of thick      |         |                   | 1.69 (1.72)       |                   | 1.65 (1.7)        |                 |
| Storm at 99% full, p99 ms                       | fuse 1ms    | 2.44 (2.85)       | 0.692 (0.801) of thick     |         |                   | 3.24 (3.28)       |                   | 3.56 (3.64)       |                 |
| Storm at 99% full, regions claimed              | vhost 200us | 3,850 (3,820)     |                            |         |                   | 3,860 (3,830)     |                   |                   |                 |
| Storm at 99% full, regions claimed              | vhost 1ms   | 3,850 (3,830)     |                            |         |                   | 3,860 (3,830)     |                   |                   |                 |
| Storm at 99% full, regions claimed              | fuse 200us  | 3,850 (3,830)     |                            |         |                   | 3,850 (3,830)     |                   |                   |                 |
| Storm at 99% full, regions claimed              | fuse 1ms    | 3,850 (3,830)     |                            |         |                   | 3,860 (3,830)     |                   |                   |                 |
| Storm at 99% full, % of claims lost             | vhost 200us | 0.0516 (0.077)    |                            |         |                   | 0 (0.0519)        |                   |                   |                 |
| Storm at 99% full, % of claims lost             | vhost 1ms   | 0.0258 (0.0261)   |                            |         |                   | 0.052 (0.0777)    |                   |                   |                 |
| Storm at 99% full, % of claims lost             | fuse 200us  | 0.0258 (0.0522)   |                            |         |                   | 0.0261 (0.155)    |                   |                   |                 |
| Storm at 99% full, % of claims lost             | fuse 1ms    | 0.0259 (0.0778)   |                            |         |                   | 0.0259 (0.0782)   |                   |                   |                 |
| Commands in series for a first write            | vhost 20ms  | 1 (1)             |                            | <= 1    | met               | 2 (2)             |                   |                   |                 |
| Commands in series for a first write            | fuse 20ms   | 1 (1)             |                            | <= 1    | met               | 2 (2)             |                   |                   |                 |
| Writes that waited for a compare-and-write      | vhost 20ms  | 0 (0)             |                            | <= 0    | met               | 0 (0)             |                   |                   |                 |
| Writes that waited for a compare-and-write      | fuse 20ms   | 0 (0)             |                            | <= 0    | met               | 0 (0)             |                   |                   |                 |
| First writes/s, hosts: 1                        | vhost 200us | 6,280 (5,740)     | 0.989 (0.915) of thick     | >= 0.9  | met               | 6,460 (6,010)     | 10,800 (10,400)   | 6,430 (6,180)     | 2,610 (2,580)   |
| First writes/s, hosts: 1                        | vhost 1ms   | 3,000 (2,920)     | 0.987 (0.977) of thick     | >= 0.9  | met               | 2,970 (2,810)     | 3,560 (3,530)     | 3,020 (2,940)     | 1,090 (920)     |
| First writes/s, hosts: 1                        | fuse 200us  | 4,670 (4,450)     | 1.06 (1) of thick          | >= 0.9  | met               | 4,400 (4,310)     | 10,600 (9,900)    | 4,450 (4,230)     | 2,120 (1,880)   |
| First writes/s, hosts: 1                        | fuse 1ms    | 1,960 (1,710)     | 1.11 (0.977) of thick      | >= 0.9  | met               | 1,780 (1,570)     | 2,740 (2,460)     | 1,830 (1,750)     | 705 (541)       |
| First writes/s, hosts: 4                        | vhost 200us | 24,900 (24,000)   | 1.11 (1.08) of thick       | >= 0.9  | met               | 20,300 (19,300)   | 41,500 (34,400)   | 22,500 (21,700)   | 9,220 (8,850)   |
| First writes/s, hosts: 4                        | vhost 1ms   | 11,700 (11,600)   | 1 (0.975) of thick         | >= 0.9  | met               | 11,300 (10,900)   | 14,200 (14,000)   | 11,900 (11,500)   | 4,210 (3,740)   |
| First writes/s, hosts: 4                        | fuse 200us  | 17,300 (16,800)   | 1.12 (1.11) of thick       | >= 0.9  | met               | 15,500 (15,100)   | 39,700 (36,400)   | 15,100 (14,500)   | 7,610 (6,580)   |
| First writes/s, hosts: 4                        | fuse 1ms    | 8,620 (7,970)     | 1.12 (1.06) of thick       | >= 0.9  | met               | 7,790 (7,270)     | 11,200 (10,100)   | 7,590 (7,360)     | 3,010 (2,510)   |
| First writes/s, hosts: 16                       | vhost 200us | 77,300 (73,900)   | 1.13 (1.09) of thick       | >= 0.9  | met               | 67,000 (62,500)   | 123,000 (113,000) | 69,400 (68,100)   | 29,700 (27,300) |
| First writes/s, hosts: 16                       | vhost 1ms   | 43,200 (42,600)   | 1.05 (1.02) of thick       | >= 0.9  | met               | 40,900 (39,400)   | 55,100 (54,900)   | 41,600 (40,800)   | 15,200 (13,200) |
| First writes/s, hosts: 16                       | fuse 200us  | 56,900 (56,500)   | 1.17 (1.15) of thick       | >= 0.9  | met               | 53,900 (53,300)   | 117,000 (113,000) | 49,000 (48,200)   | 24,300 (19,200) |
| First writes/s, hosts: 16                       | fuse 1ms    | 34,100 (33,100)   | 1.15 (1.1) of thick        | >= 0.9  | met               | 31,500 (30,000)   | 47,400 (47,100)   | 29,800 (29,500)   | 12,300 (10,200) |
| First writes/s, hosts: 48                       | vhost 200us | 116,000 (112,000) | 1.06 (0.887) of thick      | >= 0.9  | met at the median | 130,000 (127,000) | 197,000 (194,000) | 108,000 (106,000) | 49,300 (46,200) |
| First writes/s, hosts: 48                       | vhost 1ms   | 116,000 (112,000) | 1.09 (1.05) of thick       | >= 0.9  | met               | 112,000 (107,000) | 154,000 (152,000) | 109,000 (104,000) | 40,800 (35,500) |
| First writes/s, hosts: 48                       | fuse 200us  | 80,700 (77,400)   | 0.913 (0.901) of thick     | >= 0.9  | met               | 83,800 (82,300)   | 196,000 (194,000) | 87,800 (85,900)   | 43,800 (29,000) |
| First writes/s, hosts: 48                       | fuse 1ms    | 94,900 (90,000)   | 1.33 (1.23) of thick       | >= 0.9  | met               | 87,000 (84,800)   | 143,000 (140,000) | 70,500 (67,900)   | 29,800 (25,100) |
| One image, reads/s                              | vhost 200us | 75,000 (73,400)   | 1.31 (1.22) of thick       | >= 1    | met               | 48,900 (42,200)   | 61,600 (58,000)   | 57,500 (56,400)   | 55,600 (52,400) |
| One image, reads/s                              | vhost 1ms   | 19,000 (17,700)   | 0.89 (0.797) of thick      | >= 1    | MISSED            | 21,600 (19,300)   | 23,600 (22,400)   | 21,000 (18,900)   | 21,400 (18,800) |
| One image, reads/s                              | fuse 200us  | 40,500 (37,500)   | 1.32 (1.19) of thick       | >= 1    | met               | 42,800 (36,700)   | 62,500 (48,600)   | 29,800 (26,200)   | 32,500 (30,900) |
| One image, reads/s                              | fuse 1ms    | 17,700 (16,100)   | 1.23 (1.2) of thick        | >= 1    | met               | 17,400 (15,700)   | 23,000 (22,800)   | 14,000 (13,000)   | 15,000 (13,300) |
| One image, reads/s                              | vhost 200us | 75,000 (73,400)   | 1.22 (1.17) of direct      | >= 0.9  | met               | 48,900 (42,200)   | 61,600 (58,000)   | 57,500 (56,400)   | 55,600 (52,400) |
| One image, reads/s                              | vhost 1ms   | 19,000 (17,700)   | 0.809 (0.75) of direct     | >= 0.9  | MISSED            | 21,600 (19,300)   | 23,600 (22,400)   | 21,000 (18,900)   | 21,400 (18,800) |
| One image, overwrites/s                         | vhost 200us | 76,100 (66,100)   | 1.59 (1.33) of thick       | >= 1    | met               | 55,100 (52,100)   | 78,200 (77,700)   | 49,300 (43,800)   | 51,100 (46,000) |
| One image, overwrites/s                         | vhost 1ms   | 19,300 (18,700)   | 0.784 (0.742) of thick     | >= 1    | MISSED            | 20,500 (19,600)   | 24,100 (22,600)   | 24,500 (23,000)   | 24,300 (22,000) |
| One image, overwrites/s                         | fuse 200us  | 48,500 (42,000)   | 1.6 (1.45) of thick        | >= 1    | met               | 46,400 (41,300)   | 84,300 (64,100)   | 29,600 (26,500)   | 28,800 (26,900) |
| One image, overwrites/s                         | fuse 1ms    | 20,700 (20,100)   | 1.43 (1.3) of thick        | >= 1    | met               | 19,800 (17,900)   | 24,100 (22,600)   | 15,000 (13,600)   | 14,200 (13,600) |
| One image, overwrites/s                         | vhost 200us | 76,100 (66,100)   | 0.965 (0.847) of direct    | >= 0.9  | met at the median | 55,100 (52,100)   | 78,200 (77,700)   | 49,300 (43,800)   | 51,100 (46,000) |
| One image, overwrites/s                         | vhost 1ms   | 19,300 (18,700)   | 0.822 (0.778) of direct    | >= 0.9  | MISSED            | 20,500 (19,600)   | 24,100 (22,600)   | 24,500 (23,000)   | 24,300 (22,000) |
| One image, first writes/s                       | vhost 200us | 63,100 (59,500)   | 1.34 (1.23) of thick       | >= 0.9  | met               | 42,000 (39,300)   | 73,500 (69,800)   | 46,100 (43,400)   | 43,800 (31,800) |
| One image, first writes/s                       | vhost 1ms   | 22,000 (21,000)   | 0.872 (0.795) of thick     | >= 0.9  | MISSED            | 17,900 (16,500)   | 22,200 (21,300)   | 25,000 (23,900)   | 22,400 (2,440)  |
| One image, first writes/s                       | fuse 200us  | 31,700 (30,700)   | 1.15 (1.04) of thick       | >= 0.9  | met               | 33,200 (31,800)   | 79,900 (58,300)   | 29,700 (22,400)   | 24,800 (18,300) |
| One image, first writes/s                       | fuse 1ms    | 18,800 (15,400)   | 1.23 (1.04) of thick       | >= 0.9  | met               | 16,100 (13,700)   | 21,700 (20,400)   | 14,800 (13,500)   | 14,200 (1,470)  |
| One image, first writes/s                       | vhost 200us | 63,100 (59,500)   | 1.4 (1.31) of qcow2        | >= 3    | MISSED            | 42,000 (39,300)   | 73,500 (69,800)   | 46,100 (43,400)   | 43,800 (31,800) |
| One image, first writes/s                       | vhost 1ms   | 22,000 (21,000)   | 1.05 (0.901) of qcow2      | >= 3    | MISSED            | 17,900 (16,500)   | 22,200 (21,300)   | 25,000 (23,900)   | 22,400 (2,440)  |
| One image, first writes/s                       | fuse 200us  | 31,700 (30,700)   | 1.28 (1.17) of qcow2       | >= 3    | MISSED            | 33,200 (31,800)   | 79,900 (58,300)   | 29,700 (22,400)   | 24,800 (18,300) |
| One image, first writes/s                       | fuse 1ms    | 18,800 (15,400)   | 1.34 (1.05) of qcow2       | >= 3    | MISSED            | 16,100 (13,700)   | 21,700 (20,400)   | 14,800 (13,500)   | 14,200 (1,470)  |
| One image, first writes/s                       | vhost 200us | 63,100 (59,500)   | 3.77 (3.23) of stock-qcow2 |         |                   | 42,000 (39,300)   | 73,500 (69,800)   | 46,100 (43,400)   | 43,800 (31,800) |
| One image, first writes/s                       | vhost 1ms   | 22,000 (21,000)   | 3.93 (1.18) of stock-qcow2 |         |                   | 17,900 (16,500)   | 22,200 (21,300)   | 25,000 (23,900)   | 22,400 (2,440)  |
| One image, first writes/s                       | fuse 200us  | 31,700 (30,700)   | 3.03 (2.64) of stock-qcow2 |         |                   | 33,200 (31,800)   | 79,900 (58,300)   | 29,700 (22,400)   | 24,800 (18,300) |
| One image, first writes/s                       | fuse 1ms    | 18,800 (15,400)   | 6.83 (1.77) of stock-qcow2 |         |                   | 16,100 (13,700)   | 21,700 (20,400)   | 14,800 (13,500)   | 14,200 (1,470)  |
| One image, pinned, reads/s                      | vhost 200us | 72,900 (70,300)   | 1.72 (1.25) of thick       | >= 1    | met               | 36,900 (31,900)   | 56,200 (46,500)   | 42,000 (39,800)   |                 |
| One image, pinned, reads/s                      | vhost 1ms   | 22,600 (18,000)   | 1.09 (0.818) of thick      | >= 1    | met at the median | 19,200 (12,600)   | 17,800 (16,800)   | 20,700 (17,600)   |                 |
| One image, pinned, reads/s                      | vhost 200us | 72,900 (70,300)   | 1.3 (1.24) of direct       | >= 0.9  | met               | 36,900 (31,900)   | 56,200 (46,500)   | 42,000 (39,800)   |                 |
| One image, pinned, reads/s                      | vhost 1ms   | 22,600 (18,000)   | 1.27 (0.905) of direct     | >= 0.9  | met               | 19,200 (12,600)   | 17,800 (16,800)   | 20,700 (17,600)   |                 |
| One image, pinned, overwrites/s                 | vhost 200us | 71,300 (67,600)   | 2.07 (1.75) of thick       | >= 1    | met               | 45,500 (41,000)   | 78,700 (73,200)   | 35,000 (29,900)   |                 |
| One image, pinned, overwrites/s                 | vhost 1ms   | 25,500 (22,400)   | 1.02 (0.896) of thick      | >= 1    | met at the median | 20,000 (12,900)   | 23,500 (19,400)   | 25,000 (20,300)   |                 |
| One image, pinned, overwrites/s                 | vhost 200us | 71,300 (67,600)   | 0.906 (0.828) of direct    | >= 0.9  | met at the median | 45,500 (41,000)   | 78,700 (73,200)   | 35,000 (29,900)   |                 |
| One image, pinned, overwrites/s                 | vhost 1ms   | 25,500 (22,400)   | 1.09 (0.953) of direct     | >= 0.9  | met               | 20,000 (12,900)   | 23,500 (19,400)   | 25,000 (20,300)   |                 |
| One image, pinned, first writes/s               | vhost 200us | 51,300 (49,800)   | 1.64 (1.34) of thick       | >= 0.9  | met               | 24,700 (24,000)   | 63,500 (55,000)   | 34,300 (28,400)   |                 |
| One image, pinned, first writes/s               | vhost 1ms   | 24,400 (22,900)   | 1.02 (0.902) of thick      | >= 0.9  | met               | 15,500 (9,830)    | 19,300 (17,300)   | 25,000 (23,400)   |                 |
| CPU us for a read                               | vhost 200us | 12.8 (13)         | 0.87 (0.949) of thick      | <= 1    | met               | 10.5 (12.6)       |                   | 14.6 (15.3)       | 13.9 (15.4)     |
| CPU us for a read                               | vhost 1ms   | 14.6 (17.2)       | 0.741 (1.01) of thick      | <= 1    | met at the median | 7.89 (10.9)       |                   | 19.4 (23.2)       | 20.5 (26.1)     |
| CPU us for a read                               | fuse 200us  | 16 (18.1)         | 0.594 (0.646) of thick     | <= 1    | met               | 15.7 (17.9)       |                   | 28 (29.2)         | 25.5 (26.8)     |
| CPU us for a read                               | fuse 1ms    | 15.5 (22.5)       | 0.543 (0.605) of thick     | <= 1    | met               | 16.4 (22.7)       |                   | 32.7 (37.2)       | 27.7 (35.6)     |
| CPU us for an overwrite                         | vhost 200us | 13 (14.8)         | 0.648 (0.763) of thick     | <= 1    | met               | 12 (12.7)         |                   | 19.6 (22.4)       | 19 (21.2)       |
| CPU us for an overwrite                         | vhost 1ms   | 15.3 (26.4)       | 0.51 (0.759) of thick      | <= 1    | met               | 14.1 (16.5)       |                   | 30 (34.8)         | 31.1 (37.8)     |
| CPU us for an overwrite                         | fuse 200us  | 16.3 (17.5)       | 0.571 (0.581) of thick     | <= 1    | met               | 16.8 (18.9)       |                   | 29.6 (33.2)       | 30.5 (32.5)     |
| CPU us for an overwrite                         | fuse 1ms    | 20.4 (21.4)       | 0.555 (0.677) of thick     | <= 1    | met               | 20.7 (25.5)       |                   | 36.2 (44.3)       | 40.1 (47.9)     |
| CPU us for a first write                        | vhost 200us | 15.8 (16.4)       | 0.75 (0.859) of thick      | <= 1    | met               | 11.6 (12.9)       |                   | 21.1 (22.2)       | 20.5 (24.1)     |
| CPU us for a first write                        | vhost 1ms   | 30.5 (34.3)       | 1.01 (1.11) of thick       | <= 1    | MISSED            | 13.7 (16.8)       |                   | 30.1 (33)         | 34.5 (44.7)     |
| CPU us for a first write                        | fuse 200us  | 18.6 (20.4)       | 0.623 (0.726) of thick     | <= 1    | met               | 17.8 (18.4)       |                   | 28.9 (39.1)       | 33.9 (39.4)     |
| CPU us for a first write                        | fuse 1ms    | 21.7 (24)         | 0.608 (0.736) of thick     | <= 1    | met               | 20 (28.4)         |                   | 38.4 (45.6)       | 39.5 (92.5)     |
| Sequential growth, MiB/s                        | vhost 200us | 1,280 (976)       | 1.06 (1.02) of thick       | >= 0.9  | met               | 1,220 (795)       | 1,190 (937)       | 1,230 (810)       | 1,270 (977)     |
| Sequential growth, MiB/s                        | vhost 1ms   | 1,080 (887)       | 1 (0.893) of thick         | >= 0.9  | met at the median | 877 (648)         | 1,110 (876)       | 1,080 (803)       | 1,020 (854)     |
| Sequential growth, MiB/s                        | fuse 200us  | 1,220 (884)       | 1.67 (1.58) of thick       | >= 0.9  | met               | 1,030 (664)       | 1,190 (939)       | 694 (486)         | 769 (464)       |
| Sequential growth, MiB/s                        | fuse 1ms    | 1,090 (947)       | 1.35 (1.29) of thick       | >= 0.9  | met               | 972 (714)         | 1,150 (896)       | 807 (542)         | 805 (530)       |
| Fleet, p99 ms                                   | vhost 200us | 3.36 (3.52)       | 0.17 (0.22) of thick       | <= 1.25 | met               | 3.16 (3.64)       | 1.28 (1.47)       | 20.2 (26.1)       | 20.8 (32.4)     |
| Fleet, p99 ms                                   | vhost 1ms   | 4.23 (5.67)       | 0.186 (0.221) of thick     | <= 1.25 | met               | 4.52 (5.51)       | 2.15 (2.88)       | 22.4 (27.5)       | 29.4 (35.9)     |
| Fleet, p99 ms                                   | fuse 200us  | 2.64 (2.85)       | 0.134 (0.152) of thick     | <= 1.25 | met               | 2.61 (3.06)       | 1.02 (1.04)       | 19.7 (21)         | 25 (32.2)       |
| Fleet, p99 ms                                   | fuse 1ms    | 3.29 (3.46)       | 0.134 (0.14) of thick      | <= 1.25 | met               | 3.29 (3.56)       | 1.82 (1.89)       | 25.3 (26.9)       | 32.9 (35.1)     |
| Fleet, p99.9 ms                                 | vhost 200us | 5.37 (5.7)        | 0.185 (0.239) of thick     |         |                   | 5.01 (8.39)       | 2.29 (2.51)       | 29.9 (42.5)       | 35.9 (65)       |
| Fleet, p99.9 ms                                 | vhost 1ms   | 6.26 (9.5)        | 0.186 (0.229) of thick     |         |                   | 7.8 (19.5)        | 3.11 (4.42)       | 34.9 (41.4)       | 50.6 (58.2)     |
| Fleet, p99.9 ms                                 | fuse 200us  | 4.55 (5.6)        | 0.123 (0.13) of thick      |         |                   | 4.33 (9.31)       | 1.38 (1.75)       | 37 (46.1)         | 45.1 (56.6)     |
| Fleet, p99.9 ms                                 | fuse 1ms    | 4.55 (5.01)       | 0.104 (0.119) of thick     |         |                   | 4.72 (5.24)       | 2.18 (2.93)       | 42.2 (46.7)       | 56.1 (66.8)     |
| A host's peak memory, MiB                       | vhost 200us | 59.1 (63.8)       |                            | <= 256  | met               | 58.9 (63.4)       |                   |                   |                 |
| A host's peak memory, MiB                       | vhost 1ms   | 59.4 (64.1)       |                            | <= 256  | met               | 59.2 (63.5)       |                   |                   |                 |
| A host's peak memory, MiB                       | fuse 200us  | 38.5 (43.1)       |                            | <= 256  | met               | 38.4 (43)         |                   |                   |                 |
| A host's peak memory, MiB                       | fuse 1ms    | 39.1 (43.5)       |                            | <= 256  | met               | 38.5 (43.4)       |                   |                   |                 |
| An idle host, % of a core                       | vhost 200us | 0.317 (0.327)     |                            | <= 1    | met               | 0.786 (1.01)      |                   |                   |                 |
| An idle host, % of a core                       | vhost 1ms   | 0.313 (0.333)     |                            | <= 1    | met               | 0.824 (0.917)     |                   |                   |                 |
| An idle host, % of a core                       | fuse 200us  | 0.0932 (0.102)    |                            | <= 1    | met               | 0.0882 (0.101)    |                   |                   |                 |
| An idle host, % of a core                       | fuse 1ms    | 0.0999 (0.12)     |                            | <= 1    | met               | 0.0936 (0.111)    |                   |                   |                 |
| None failed: p99 ms                             | vhost 200us | 2.87 (2.88)       |                            |         |                   | 2.8 (3.1)         |                   |                   |                 |
| None failed: p99 ms                             | vhost 1ms   | 3.18 (3.44)       |                            |         |                   |                   |                   |                   |                 |
| None failed: p99 ms                             | fuse 200us  | 2.47 (2.8)        |                            |         |                   | 2.52 (3.06)       |                   |                   |                 |
| None failed: p99 ms                             | fuse 1ms    | 3.42 (3.62)       |                            |         |                   | 3.59 (3.62)       |                   |                   |                 |
| 1 failed: survivors' p99 ms                     | vhost 200us | 2.77 (2.85)       | 0.965 (0.993) of calm      | <= 1.5  | met               | 2.69 (2.9)        |                   |                   |                 |
| 1 failed: survivors' p99 ms                     | vhost 1ms   | 3.1 (3.33)        | 0.975 (1.05) of calm       | <= 1.5  | met               |                   |                   |                   |                 |
| 1 failed: survivors' p99 ms                     | fuse 200us  | 2.42 (2.74)       | 0.98 (1.11) of calm        | <= 1.5  | met               | 2.44 (2.79)       |                   |                   |                 |
| 1 failed: survivors' p99 ms                     | fuse 1ms    | 3.36 (3.57)       | 0.982 (1.04) of calm       | <= 1.5  | met               | 3.59 (6.91)       |                   |                   |                 |
| 8 failed: survivors' p99 ms                     | vhost 200us | 2.56 (2.67)       | 0.892 (0.93) of calm       | <= 1.5  | met               | 2.42 (2.49)       |                   |                   |                 |
| 8 failed: survivors' p99 ms                     | vhost 1ms   | 2.9 (3.56)        | 0.912 (1.12) of calm       | <= 1.5  | met               |                   |                   |                   |                 |
| 8 failed: survivors' p99 ms                     | fuse 200us  | 2.2 (2.28)        | 0.891 (0.923) of calm      | <= 1.5  | met               | 2.2 (2.36)        |                   |                   |                 |
| 8 failed: survivors' p99 ms                     | fuse 1ms    | 3.11 (3.21)       | 0.909 (0.939) of calm      | <= 1.5  | met               | 3.15 (3.9)        |                   |                   |                 |
| 1 failed: all writable, s after the grace       | vhost 200us | 1.1 (1.29)        |                            | <= 3    | met               | 0.882 (1.12)      |                   |                   |                 |
| 1 failed: all writable, s after the grace       | vhost 1ms   | 1.52 (1.65)       |                            | <= 3    | met               |                   |                   |                   |                 |
| 1 failed: all writable, s after the grace       | fuse 200us  | 0.806 (0.998)     |                            | <= 3    | met               | 0.381 (0.462)     |                   |                   |                 |
| 1 failed: all writable, s after the grace       | fuse 1ms    | 1.24 (1.6)        |                            | <= 3    | met               | 1.11 (1.28)       |                   |                   |                 |
| 8 failed: all writable, s after the grace       | vhost 200us | 2.73 (2.99)       |                            | <= 3    | met               | 2.27 (2.5)        |                   |                   |                 |
| 8 failed: all writable, s after the grace       | vhost 1ms   | 2.51 (2.7)        |                            | <= 3    | met               |                   |                   |                   |                 |
| 8 failed: all writable, s after the grace       | fuse 200us  | 1.1 (1.27)        |                            | <= 3    | met               | 0.774 (0.961)     |                   |                   |                 |
| 8 failed: all writable, s after the grace       | fuse 1ms    | 1.28 (1.65)       |                            | <= 3    | met               | 1.24 (1.37)       |                   |                   |                 |
| Handoff, p99 ms                                 | vhost 200us | 11.3 (13.8)       |                            | <= 20   | met               |                   |                   |                   |                 |
| Handoff, p99 ms                                 | fuse 200us  | 8.85 (9.99)       |                            | <= 20   | met               |                   |                   |                   |                 |
| Handoff of 4 TiB, p99 ms                        | vhost 200us | 12.1 (13.5)       |                            | <= 20   | met               |                   |                   |                   |                 |
| Handoff of 4 TiB, p99 ms                        | fuse 200us  | 8.4 (9.96)        |                            | <= 20   | met               |                   |                   |                   |                 |
| Drain of 125 images, one at a time, s           | vhost 200us | 2.04 (2.17)       |                            | <= 2    | MISSED            |                   |                   |                   |                 |
| Drain of 125 images, one at a time, s           | fuse 200us  | 1.29 (1.31)       |                            | <= 2    | met               |                   |                   |                   |                 |
| Drain of 125 images, four at a time, s          | vhost 200us | 0.504 (0.553)     |                            | <= 2    | met               |                   |                   |                   |                 |
| Drain of 125 images, four at a time, s          | fuse 200us  | 0.327 (0.333)     |                            | <= 2    | met               |                   |                   |                   |                 |
| Mount alone, s                                  | fuse 200us  | 0.0222 (0.0339)   |                            | <= 2    | met               |                   |                   |                   |                 |
| Mount alone, s                                  | fuse 1ms    | 0.0677 (0.0704)   |                            | <= 2    | met               | 0.0689 (0.0711)   |                   |                   |                 |
| 48 mounts at once, s                            | fuse 200us  | 0.272 (0.283)     |                            | <= 2    | met               |                   |                   |                   |                 |
| 48 mounts at once, s                            | fuse 1ms    | 0.362 (0.384)     |                            | <= 2    | met               | 0.34 (0.346)      |                   |                   |                 |
| Full check, s                                   | fuse 200us  | 10.3 (11)         |                            | <= 60   | met               |                   |                   |                   |                 |
| Full check, s                                   | fuse 1ms    | 13.1 (13.7)       |                            | <= 60   | met               | 15.1 (15.7)       |                   |                   |                 |
| A quiet image alone, p99 ms                     | vhost 200us | 1.38 (1.42)       | 1.07 (1.78) of thick       |         |                   | 1.32 (1.47)       | 1.01 (1.18)       | 1.28 (1.56)       |                 |
| A quiet image alone, p99 ms                     | vhost 1ms   | 1.65 (2.41)       | 0.765 (1.1) of thick       |         |                   | 1.84 (2.23)       | 1.86 (2.1)        | 2.2 (2.41)        |                 |
| A quiet image alone, p99 ms                     | fuse 200us  | 0.938 (1.1)       | 0.619 (0.75) of thick      |         |                   | 0.918 (1.23)      | 0.614 (0.754)     | 1.49 (1.74)       |                 |
| A quiet image alone, p99 ms                     | fuse 1ms    | 1.92 (2.02)       | 0.296 (0.315) of thick     |         |                   | 1.85 (2.06)       | 1.61 (1.72)       | 6.42 (7.83)       |                 |
| Beside 4 KiB writes at depth 128, p99 ms        | vhost 200us | 1.25 (1.32)       | 1.09 (1.2) of thick        |         |                   | 1.39 (2.09)       | 0.967 (1.15)      | 1.11 (1.31)       |                 |
| Beside 4 KiB writes at depth 128, p99 ms        | vhost 1ms   | 1.57 (2.2)        | 0.867 (1.2) of thick       |         |                   | 2.59 (2.7)        | 1.82 (1.88)       | 2.26 (2.49)       |                 |
| Beside 4 KiB writes at depth 128, p99 ms        | fuse 200us  | 3.06 (3.39)       | 0.732 (0.865) of thick     |         |                   | 3.31 (4.88)       | 0.627 (0.75)      | 4.06 (5.47)       |                 |
| Beside 4 KiB writes at depth 128, p99 ms        | fuse 1ms    | 3.42 (3.69)       | 0.419 (0.498) of thick     |         |                   | 3.31 (3.77)       | 2.26 (2.67)       | 8.16 (12.5)       |                 |
| Beside 1 MiB writes at depth 32, p99 ms         | vhost 200us | 2.21 (3.92)       | 2.14 (2.84) of thick       |         |                   | 33.2 (66.1)       | 1.06 (1.11)       | 1.06 (1.47)       |                 |
| Beside 1 MiB writes at depth 32, p99 ms         | vhost 1ms   | 2.57 (4.29)       | 1.35 (1.71) of thick       |         |                   | 33.8 (60.8)       | 1.84 (2.13)       | 2.01 (2.51)       |                 |
| Beside 1 MiB writes at depth 32, p99 ms         | fuse 200us  | 2.82 (15.1)       | 0.365 (1.76) of thick      |         |                   | 37.7 (70.8)       | 0.848 (3.46)      | 7.73 (8.59)       |                 |
| Beside 1 MiB writes at depth 32, p99 ms         | fuse 1ms    | 4.01 (11.3)       | 0.386 (1.34) of thick      |         |                   | 48.5 (68.2)       | 2.59 (3.83)       | 10.4 (14.2)       |                 |
| Beside 32 threads that fsync, p99 ms            | vhost 200us | 0.885 (0.999)     | 0.793 (0.946) of thick     |         |                   | 1.12 (1.28)       | 0.979 (1.02)      | 1.24 (1.38)       |                 |
| Beside 32 threads that fsync, p99 ms            | vhost 1ms   | 1.61 (1.76)       | 0.712 (1) of thick         |         |                   | 2.15 (2.38)       | 1.87 (1.97)       | 2.26 (2.62)       |                 |
| Beside 32 threads that fsync, p99 ms            | fuse 200us  | 1.28 (1.52)       | 0.69 (0.899) of thick      |         |                   | 1.32 (1.47)       | 0.864 (0.999)     | 1.97 (2.23)       |                 |
| Beside 32 threads that fsync, p99 ms            | fuse 1ms    | 2.24 (2.33)       | 0.318 (0.341) of thick     |         |                   | 2.21 (2.24)       | 1.82 (2.31)       | 7.21 (8.52)       |                 |
| Beside an fsync that takes 1 s, p99 ms          | vhost 200us | 1.7 (1.89)        | 1.06 (1.17) of alone       |         |                   | 1.59 (1.67)       |                   |                   |                 |
| Beside an fsync that takes 1 s, p99 ms          | vhost 1ms   | 2.33 (2.54)       | 0.943 (1.03) of alone      |         |                   | 2.56 (2.67)       |                   |                   |                 |
| Beside an fsync that takes 1 s, p99 ms          | fuse 200us  | 1.87 (1.93)       | 1.02 (1.05) of alone       |         |                   | 1.74 (1.85)       |                   |                   |                 |
| Beside an fsync that takes 1 s, p99 ms          | fuse 1ms    | 2.52 (2.67)       | 0.973 (1.03) of alone      |         |                   | 2.49 (2.72)       |                   |                   |                 |
| The latest heartbeat in a flood, ms late        | vhost 200us | 1.99 (2.73)       |                            |         |                   | 3.86 (7.99)       |                   |                   |                 |
| The latest heartbeat in a flood, ms late        | vhost 1ms   | 2.66 (4)          |                            |         |                   | 4.21 (6.13)       |                   |                   |                 |
| The latest heartbeat in a flood, ms late        | fuse 200us  | 2.16 (4.12)       |                            |         |                   | 3.27 (7.27)       |                   |                   |                 |
| The latest heartbeat in a flood, ms late        | fuse 1ms    | 3.2 (4.44)        |                            |         |                   | 4.09 (4.64)       |                   |                   |                 |
| With checkpoints and wraps, p99.9 ms            | vhost 200us | 1.51 (2.33)       | 1.05 (1.74) of thick       | <= 2    | met               | 1.61 (1.72)       |                   | 1.38 (1.52)       |                 |
| With checkpoints and wraps, p99.9 ms            | vhost 1ms   | 2.23 (2.65)       | 1.01 (1.14) of thick       | <= 2    | met               | 2.92 (3.31)       |                   | 2.31 (2.36)       |                 |
| With checkpoints and wraps, p99.9 ms            | fuse 200us  | 1.63 (2.38)       | 0.661 (0.983) of thick     | <= 2    | met               | 2.95 (4.39)       |                   | 2.44 (3.01)       |                 |
| With checkpoints and wraps, p99.9 ms            | fuse 1ms    | 2.39 (3.77)       | 0.212 (0.34) of thick      | <= 2    | met               | 3.24 (3.38)       |                   | 11.3 (14.4)       |                 |
| Wraps of the journal meanwhile                  | vhost 200us | 1.59 (1.56)       |                            | >= 1    | met               | 1.46 (1.41)       |                   |                   |                 |
| Wraps of the journal meanwhile                  | vhost 1ms   | 1.58 (1.56)       |                            | >= 1    | met               | 1.49 (1.46)       |                   |                   |                 |
| Wraps of the journal meanwhile                  | fuse 200us  | 1.46 (1.38)       |                            | >= 1    | met               | 1.4 (1.37)        |                   |                   |                 |
| Wraps of the journal meanwhile                  | fuse 1ms    | 1.41 (1.4)        |                            | >= 1    | met               | 1.5 (1.43)        |                   |                   |                 |
| Trim of 4 GiB with 100 blocks, ms               | vhost 200us | 1.27 (2.31)       |                            |         |                   | 2.69 (3.5)        |                   |                   |                 |
| Trim of 4 GiB with 100 blocks, ms               | vhost 1ms   | 2.13 (2.76)       |                            |         |                   | 6.45 (7.53)       |                   |                   |                 |
| Trim of 4 GiB with 100 blocks, ms               | fuse 200us  | 1.56 (2.31)       |                            |         |                   | 1.79 (2.16)       |                   |                   |                 |
| Trim of 4 GiB with 100 blocks, ms               | fuse 1ms    | 3.82 (4.52)       |                            |         |                   | 4 (4.2)           |                   |                   |                 |
| Trim of 4 TiB with 0 blocks, ms                 | vhost 200us | 114 (124)         |                            |         |                   | 446 (511)         |                   |                   |                 |
| Trim of 4 TiB with 0 blocks, ms                 | vhost 1ms   | 125 (148)         |                            |         |                   | 463 (494)         |                   |                   |                 |
| Trim of 4 TiB with 0 blocks, ms                 | fuse 200us  | 1.48 (2.3)        |                            |         |                   | 1.94 (2.7)        |                   |                   |                 |
| Trim of 4 TiB with 0 blocks, ms                 | fuse 1ms    | 6.47 (10.4)       |                            |         |                   | 6.39 (6.77)       |                   |                   |                 |
| Trim of 4 TiB with 100 blocks, ms               | vhost 200us | 177 (203)         |                            |         |                   | 535 (595)         |                   |                   |                 |
| Trim of 4 TiB with 100 blocks, ms               | vhost 1ms   | 278 (298)         |                            |         |                   | 653 (681)         |                   |                   |                 |
| Trim of 4 TiB with 100 blocks, ms               | fuse 200us  | 6.79 (8.09)       |                            |         |                   | 7.32 (7.95)       |                   |                   |                 |
| Trim of 4 TiB with 100 blocks, ms               | fuse 1ms    | 9.48 (9.7)        |                            |         |                   | 8.18 (9.57)       |                   |                   |                 |
| Trim of 4 TiB with 1000 blocks, ms              | vhost 200us | 496 (540)         |                            |         |                   | 911 (953)         |                   |                   |                 |
| Trim of 4 TiB with 1000 blocks, ms              | vhost 1ms   | 1,530 (1,570)     |                            |         |                   | 1,960 (2,060)     |                   |                   |                 |
| Trim of 4 TiB with 1000 blocks, ms              | fuse 200us  | 26 (31.4)         |                            |         |                   | 29.4 (33.1)       |                   |                   |                 |
| Trim of 4 TiB with 1000 blocks, ms              | fuse 1ms    | 15.5 (17.7)       |                            |         |                   | 16.3 (17.9)       |                   |                   |                 |
| Zeroing takes 1 ms: 250 first writes/s, p99 ms  | vhost 200us | 1.84 (2.23)       | 0.953 (1.18) of thick      |         |                   | 1.92 (1.93)       |                   | 2.06 (2.29)       |                 |
| Zeroing takes 1 ms: 250 first writes/s, p99 ms  | fuse 200us  | 2.13 (2.56)       | 0.883 (0.934) of thick     |         |                   | 2.44 (3.31)       |                   | 2.9 (3.47)        |                 |
| Zeroing takes 1 ms: 4000 first writes/s, p99 ms | vhost 200us | 1.22 (1.87)       | 0.91 (1.45) of thick       |         |                   | 518 (818)         |                   | 1.34 (1.38)       |                 |
| Zeroing takes 1 ms: 4000 first writes/s, p99 ms | fuse 200us  | 1.88 (3.23)       | 0.483 (0.857) of thick     |         |                   | 401 (508)         |                   | 3.69 (3.95)       |                 |
| Zeroing takes 1 ms: 8000 first writes/s, p99 ms | vhost 200us | 1.7 (3.11)        | 1.42 (2.49) of thick       |         |                   | inf (inf)         |                   | 1.16 (1.25)       |                 |
| Zeroing takes 1 ms: 8000 first writes/s, p99 ms | fuse 200us  | 3.87 (10.4)       | 0.409 (0.627) of thick     |         |                   | inf (inf)         |                   | 12.4 (16.6)       |                 |
| Zeroing takes 1 ms: depth 32, p99 ms            | vhost 200us | 8.22 (8.45)       |                            |         |                   | 10.4 (10.5)       |                   |                   |                 |
| Zeroing takes 1 ms: depth 32, p99 ms            | fuse 200us  | 7.01 (7.86)       |                            |         |                   | 12.1 (12.7)       |                   |                   |                 |
| Zeroing takes 1 ms: depth 32, first writes/s    | vhost 200us | 10,600 (10,400)   |                            |         |                   | 3,360 (3,330)     |                   |                   |                 |
| Zeroing takes 1 ms: depth 32, first writes/s    | fuse 200us  | 11,400 (9,890)    |                            |         |                   | 3,360 (3,320)     |                   |                   |                 |
| Zeroing at 2 GiB/s: 1000 first writes/s, p99 ms | vhost 200us | 1.91 (2.64)       | 1.19 (1.43) of thick       |         |                   | 1.79 (1.9)        |                   | 1.68 (1.84)       |                 |
| Zeroing at 2 GiB/s: 1000 first writes/s, p99 ms | fuse 200us  | 2.23 (2.26)       | 0.853 (0.991) of thick     |         |                   | 2.44 (2.57)       |                   | 2.52 (2.75)       |                 |
| Zeroing at 2 GiB/s: 1800 first writes/s, p99 ms | vhost 200us | 1.59 (2.06)       | 1.13 (1.31) of thick       |         |                   | 1.84 (1.86)       |                   | 1.55 (1.65)       |                 |
| Zeroing at 2 GiB/s: 1800 first writes/s, p99 ms | fuse 200us  | 2.06 (2.09)       | 0.723 (0.867) of thick     |         |                   | 2.24 (2.59)       |                   | 2.61 (2.98)       |                 |
| Zeroing at 2 GiB/s: depth 32, p99 ms            | vhost 200us | 17.4 (19.5)       |                            |         |                   | 16.3 (19.3)       |                   |                   |                 |
| Zeroing at 2 GiB/s: depth 32, p99 ms            | fuse 200us  | 18.5 (19.4)       |                            |         |                   | 16.8 (17)         |                   |                   |                 |
| Zeroing at 2 GiB/s: depth 32, first writes/s    | vhost 200us | 2,050 (2,040)     |                            |         |                   | 2,050 (2,050)     |                   |                   |                 |
| Zeroing at 2 GiB/s: depth 32, first writes/s    | fuse 200us  | 2,050 (2,050)     |                            |         |                   | 2,050 (2,050)     |                   |                   |                 |

Each cell is the median of the rounds (and the worst).
capped-zeroing fuse 200us: thick gave WRONG ANSWERS.
checkpoints fuse 200us: thick gave WRONG ANSWERS.
checkpoints fuse 1ms: thick gave WRONG ANSWERS.
fleet fuse 200us: thick gave WRONG ANSWERS.
fleet fuse 200us: qcow2 gave WRONG ANSWERS.
fleet fuse 1ms: thick gave WRONG ANSWERS.
fleet fuse 1ms: qcow2 gave WRONG ANSWERS.
growth fuse 200us: thick gave WRONG ANSWERS.
growth fuse 200us: qcow2 gave WRONG ANSWERS.
growth fuse 1ms: thick gave WRONG ANSWERS.
growth fuse 1ms: qcow2 gave WRONG ANSWERS.
neighbour fuse 200us: thick gave WRONG ANSWERS.
neighbour fuse 1ms: thick gave WRONG ANSWERS.
one-image fuse 200us: thick gave WRONG ANSWERS.
one-image fuse 200us: qcow2 gave WRONG ANSWERS.
one-image fuse 200us: stock-qcow2 gave WRONG ANSWERS.
one-image fuse 1ms: thick gave WRONG ANSWERS.
one-image fuse 1ms: qcow2 gave WRONG ANSWERS.
one-image fuse 1ms: stock-qcow2 gave WRONG ANSWERS.
sequential fuse 200us: thick gave WRONG ANSWERS.
sequential fuse 200us: qcow2 gave WRONG ANSWERS.
sequential fuse 1ms: thick gave WRONG ANSWERS.
sequential fuse 1ms: qcow2 gave WRONG ANSWERS.
slow-zeroing vhost 200us: baseline missed 22,560 requests.
slow-zeroing fuse 200us: thick gave WRONG ANSWERS.
slow-zeroing fuse 200us: baseline missed 19,850 requests.
storm fuse 200us: thick gave WRONG ANSWERS.
storm fuse 200us: qcow2 gave WRONG ANSWERS.
storm fuse 1ms: thick gave WRONG ANSWERS.
storm fuse 1ms: qcow2 gave WRONG ANSWERS.
storm-99 fuse 200us: thick gave WRONG ANSWERS.
storm-99 fuse 1ms: thick gave WRONG ANSWERS.
storm-final fuse 200us: thick gave WRONG ANSWERS.
storm-final fuse 1ms: thick gave WRONG ANSWERS.
