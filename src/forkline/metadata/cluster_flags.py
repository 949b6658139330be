"""Facts about the whole cluster that an operator's command ends. Each is an empty key.

The nodes' disks have no copy of them, so a recovery of an emptied store clears them.
"""

# Empty disks cannot tell a new store from one that an existing cluster has lost. A node without
# `auto_init` writes this key with a new cluster ID, and `forkline cluster init` deletes it.
AWAITS_INIT_KEY = "forkline/awaits_init"
# A restore of a backup writes this key, and `forkline cluster promote` deletes it.
RESTORED_COPY_KEY = "forkline/restored_copy"
