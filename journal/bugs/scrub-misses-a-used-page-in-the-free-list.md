# A scrub passed although the free list named a page in use

**Found by** the developer (a model) of [the scrub's check of the free list](scrub-reads-caches.md), as its limit.

**How it showed.** One page number in a trunk page of `witness.sqlite3` was damaged, and still lay within the file. The scrub passed. SQLite would later reuse that page and overwrite its entries, so the damage could add up to a majority.

**Cause.** The check counted distinct page numbers. Only `integrity_check` compares them with the pages in use, and it holds the table's lock throughout.

**Fix.** The table runs with `secure_delete`, so a free leaf page has only zeros, and no page in use does. A scrub reads the free pages, 2,048 at a time. Only if one has data does it run `integrity_check`, which decides: releases up to 0.3.0 and transactions that were rolled back can leave data there too.

**Cost.** A scrub reads the free pages. While a table has free pages that an earlier release wrote, each scrub holds its lock for one `integrity_check`.

**Tests.** `test_scrub_finds_a_used_page_in_the_free_list` in `tests/storage/test_sorted_table.py`, and `test_damage_does_not_accumulate_across_scrubs` in `tests/cluster/test_maintenance.py`.
