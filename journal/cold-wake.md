# A thread that wakes is cold

**The problem.** A quiet first write runs about 5 us of our code when that is warm, and 110 after a sleep.

In a profile, the first function on each page of the program has ten times the samples of its neighbours: about a microsecond each.
So the cost is that of walking page tables, twice over in a virtual machine. The linker now puts the data path's functions side by side, on 24 pages.
In a rough trial that took the worker's time before its send from 74 to 58 us, and after the reply from 34 to 23.
