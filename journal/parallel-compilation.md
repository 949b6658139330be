# Compiling in parallel

## Problem

A node's 143 kernels took 144 s of CPU to compile, one after another, and every new container paid that again. Numba compiles a kernel at its first call, under a global lock,
and learns the argument types only then. The targets on four cores were 20 s for the first small `pool`, 45 s for the first node, and 5 s for a node from a prepared image.

## Options

| Option | Outcome |
|---|---|
| Each process runs the warmup in another order | Not built. Every sample first needs the parser and the index, which are the largest kernels |
| A signature beside each kernel | Not built. Many arguments are nested tuples of ten or more arrays, which would be written twice |
| A pickled list of signatures | Not built. It is unreadable, and tied to Numba's version |
| **A generated list in JSON, which a test keeps current** | Chosen. An outdated line costs only time: that kernel compiles at its first call |

The first miss in the cache starts one new interpreter, which forks up to eight processes. They take kernels from a pipe, largest first. An executor would leave its workers
waiting if it were killed; these end when nobody reads their output. An offline command compiles only the kernels that a small run with forks, repeats, tags and nulls calls,
and the parser only if its first miss is there.

## Results

Single trials on four cores of a shared Intel Xeon VM, at a load of about 13:

| First use | Wall time | CPU time | Target |
|---|--:|--:|--:|
| `pool` of a CSV file with 200 rows | 27 s | 90 s | 20 s |
| `pool` of 50 realistic records | 33 s | 112 s | 20 s |
| All kernels of a node | 62 s | 223 s | 45 s |

**All three are missed.** The CSV file needs only 39 kernels, which took 37 s on one core earlier, so most of the gain goes to kernels that it never calls. A smaller common set would
help it, and leave ordinary runs with a serial remainder. Four processes also use about half as much CPU time again as one did; the cause was not established, and kernels were added in between.
The parser alone takes 20 s.

The common set was first drawn from records with shared prompts and a deep lineage. An eval harness's log calls none of their largest kernel (11 s), and needs the kernels of pass@k,
which compiled serially afterwards. With records like such a log, the first `pool` of a table with trials took 87 s of CPU time against 98 s, and that of the plain CSV file 97 s against 106 s
(one pair each, side by side on a saturated machine). Runs with deep lineages now compile their own kernels serially.

The rest is flat. In one process, 37% of the time translates helper functions, which each of the four processes does again, and LLVM's passes take 23%.
Disabling the garbage collector saved 6% for 230 MB more in each process, and `NUMBA_OPT=2` saved 2%. Neither was kept.

For an image, the cache holds code for three levels of x86-64, because a single `x86-64-v3` build parses more slowly. [Its start](kubernetes.md) compiles nothing.
