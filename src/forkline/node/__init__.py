"""One node's supervisor and child processes, and a cluster of such nodes on one machine.

`supervisor` is the entry point of `forkline node`. It loads the kernels, opens the sockets and
forks a child for each of the `roles`, which `children` restarts when it dies.
"""

import platform

from forkline.errors import ConfigurationError

if platform.system() != "Linux":
    raise ConfigurationError(f"nodes need Linux, got {platform.system()}")
