# Journal

One file for each design decision: the problem, the options, the numbers where there are any, and
the wrong guesses. An entry describes the day on which it was written; docs/ describes the present.
A `.patch` is a design that was built and lost, against the commit that its entry names.

Start with [vmfs.md](vmfs.md). [bugs.md](bugs.md) lists every bug found, and the layer that found it.
