"""Output of the commands: JSON, tables, Markdown and progress bars."""
