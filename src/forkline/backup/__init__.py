"""Backup and restore of a whole cluster, through its API.

A backup is a *manifest* that lists the runs, and files with their records (`backup_files`), in a
directory or a bucket. `backup_writer` adds one, and `backup_restorer` recreates its runs.
"""

from forkline.backup.backup_pruner import prune_backups
from forkline.backup.backup_restorer import restore_backup
from forkline.backup.backup_writer import write_backup
from forkline.backup.bucket_restorer import restore_from_bucket

__all__ = ["prune_backups", "restore_backup", "restore_from_bucket", "write_backup"]
