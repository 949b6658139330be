"""Backup and restore of a whole cluster, through its API."""

from forkline.backup.backup_restorer import restore_backup
from forkline.backup.backup_writer import write_backup

__all__ = ["restore_backup", "write_backup"]
