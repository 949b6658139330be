"""The kernel that scans one JSON record and extracts its SHA-256 IDs.

SHA-256 IDs are 98% of a typical record's text. The kernel decodes and sorts them, and copies
everything else to a short residual document in which each run of them is replaced by `null`.
A JSON library parses the residual, so the kernel does not need to know the whole grammar.
"""

from forkline.records import limits
from forkline.records.identifiers import SHA256_HEX_LENGTH
from forkline.records.intrinsics import (
    Bytes,
    compile_inline,
    compile_kernel,
    decode_hex_key,
    load_word,
)
from forkline.records.key_sort import MASKS_OFFSET, SORT_SCRATCH_SIZE, sort_keys
from forkline.records.layout import KEY_SIZE, KIND_MASKS, UNSPECIFIED_KIND_MASK

RESIDUAL_OFFSET = SORT_SCRATCH_SIZE
SCRATCH_SIZE = RESIDUAL_OFFSET + limits.MAX_RECORD_SIZE

# Any record past these limits is also past a limit of one of its fields.
MAX_DEPTH = 2 * limits.MAX_METADATA_DEPTH
MAX_VALUE_COUNT = limits.MAX_IDS_PER_RECORD + limits.MAX_METADATA_SIZE
MAX_SCORED_VALUE_COUNT = limits.MAX_SCORES_PER_RECORD + limits.MAX_TAGS_PER_RECORD

# IRREGULAR: the record's end is known, but only the general parser can interpret it.
DIGESTS_ONLY, HAS_OTHER_IDS, IRREGULAR, MALFORMED, TRUNCATED, TOO_DEEP, TOO_MANY_VALUES = range(7)

_QUOTE, _BACKSLASH, _COMMA, _SPACE, _TAB, _LINE_FEED, _CARRIAGE_RETURN = b'"\\, \t\n\r'
_OPEN_OBJECT, _CLOSE_OBJECT, _OPEN_ARRAY, _CLOSE_ARRAY = b"{}[]"
_NULL = tuple(b"null")
_PREFIX = b'"sha256:'
_PREFIX_WORD = int.from_bytes(_PREFIX, "little")
_PREFIX_LENGTH = len(_PREFIX)
_EVIDENCE_NAME, _SCORES_NAME, _TAGS_NAME = b'"evidence"', b'"scores"', b'"tags"'
_TEST_CASE_NAME, _PROMPT_NAME, _OBSERVATION_NAME, _BASE_MODEL_NAME = (
    f'"{kind}"'.encode() for kind in KIND_MASKS
)
_TEST_CASE, _PROMPT, _OBSERVATION, _BASE_MODEL = KIND_MASKS.values()


@compile_inline
def _is_whitespace(character: int) -> bool:
    return character <= _SPACE and character in (_SPACE, _LINE_FEED, _CARRIAGE_RETURN, _TAB)


@compile_inline
def _skip_whitespace(text: bytes, offset: int, end: int) -> int:
    while offset < end and _is_whitespace(text[offset]):
        offset += 1
    return offset


@compile_kernel
def _find_string_end(text: bytes, offset: int, end: int) -> int:
    """Return the offset of the first quote or control character after `offset`, or `end`."""
    offset += 1
    while offset < end and text[offset] != _QUOTE and text[offset] >= _SPACE:
        offset += 2 if text[offset] == _BACKSLASH else 1
    return min(offset, end)


@compile_kernel
def _is_name(text: bytes, start: int, end: int, name: bytes) -> bool:
    if end - start != len(name):
        return False
    difference = 0
    for index in range(len(name)):
        difference |= text[start + index] ^ name[index]
    return difference == 0


@compile_kernel
def _get_kind_mask(text: bytes, start: int, end: int) -> int:
    """Return the mask of the kind that the JSON string `text[start:end]` names, or 0."""
    return (
        _TEST_CASE * _is_name(text, start, end, _TEST_CASE_NAME)
        + _PROMPT * _is_name(text, start, end, _PROMPT_NAME)
        + _OBSERVATION * _is_name(text, start, end, _OBSERVATION_NAME)
        + _BASE_MODEL * _is_name(text, start, end, _BASE_MODEL_NAME)
    )


@compile_kernel
def _decode_digest_run(
    text: bytes, offset: int, end: int, scratch: Bytes, key_count: int, mask: int
) -> tuple[int, int]:
    """Decode consecutive SHA-256 IDs; return the offset after the last and the new key count."""
    run_end = offset
    while offset + SHA256_HEX_LENGTH + 2 <= end and key_count < limits.MAX_IDS_PER_RECORD:
        if text[offset] != _QUOTE:
            break
        offset += _PREFIX_LENGTH if load_word(text, offset) == _PREFIX_WORD else 1
        quote_offset = offset + SHA256_HEX_LENGTH
        if quote_offset >= end or text[quote_offset] != _QUOTE:
            break
        if not decode_hex_key(text, offset, scratch, key_count * KEY_SIZE):
            break
        scratch[MASKS_OFFSET + key_count] = mask
        key_count += 1
        run_end = quote_offset + 1
        if run_end == end or text[run_end] != _COMMA:
            break
        offset = _skip_whitespace(text, run_end + 1, end)
    return run_end, key_count


@compile_kernel
def scan_record(text: bytes, offset: int, scratch: Bytes) -> tuple[int, int, int, int, int, int]:
    """Scan the JSON object that starts at `text[offset]`, reading at most MAX_RECORD_SIZE bytes.

    Returns:
        The status; the offset where the scan stopped; the number of keys, which are sorted and
        distinct if the status is DIGESTS_ONLY; the end of the residual in `scratch`; the number
        of fields; and the offset of the last field's name.
    """
    end = min(len(text), offset + limits.MAX_RECORD_SIZE)
    residual_end = RESIDUAL_OFFSET
    status = DIGESTS_ONLY
    depth = key_count = comma_count = field_count = seen_masks = 0
    next_mask = list_mask = 0  # of the next array, and of the array of IDs that is open
    is_in_evidence = is_in_scores = False
    scored_count = 0
    field_offset = offset
    previous = 0  # the last character outside strings and whitespace, or a closing quote
    while offset < end:
        character = text[offset]
        token_end = offset + 1
        if character == _QUOTE:
            if list_mask:
                run_end, key_count = _decode_digest_run(
                    text, offset, end, scratch, key_count, list_mask
                )
                if run_end > offset:
                    for null_character in _NULL:
                        scratch[residual_end] = null_character
                        residual_end += 1
                    offset, previous = run_end, _QUOTE
                    continue
                status = max(status, HAS_OTHER_IDS)
            token_end = _find_string_end(text, offset, end) + 1
            if token_end > end:
                break
            if text[token_end - 1] != _QUOTE:
                return MALFORMED, token_end, 0, 0, 0, field_offset
            is_name = previous in (_OPEN_OBJECT, _COMMA) and not list_mask
            if is_name and depth == 1:
                field_count += 1
                field_offset = offset
                is_in_evidence = _is_name(text, offset, token_end, _EVIDENCE_NAME)
                is_in_scores = _is_name(text, offset, token_end, _SCORES_NAME)
                is_in_scores |= _is_name(text, offset, token_end, _TAGS_NAME)
                next_mask = UNSPECIFIED_KIND_MASK * is_in_evidence
            elif is_name and is_in_evidence:
                next_mask = _get_kind_mask(text, offset, token_end)
                if next_mask == 0 or next_mask & seen_masks:
                    status = IRREGULAR
                seen_masks |= next_mask
        elif character == _COMMA:
            comma_count += not is_in_scores
            scored_count += is_in_scores
            if (
                comma_count + key_count > MAX_VALUE_COUNT
                or scored_count > 2 * MAX_SCORED_VALUE_COUNT
            ):
                return TOO_MANY_VALUES, token_end, 0, 0, 0, field_offset
        elif character in (_CLOSE_ARRAY, _CLOSE_OBJECT):
            depth -= 1
            list_mask = 0
        elif _is_whitespace(character):
            offset += 1
            # One space is kept, so that `1 2` does not become `12`.
            if scratch[residual_end - 1] != _SPACE:
                scratch[residual_end] = _SPACE
                residual_end += 1
            continue
        else:
            if list_mask:  # A value that is not a string, such as a null that is no placeholder.
                status = IRREGULAR
            if character in (_OPEN_ARRAY, _OPEN_OBJECT):
                # This ends the scan of an incomplete NDJSON line within the next two lines.
                if previous == _CLOSE_OBJECT:
                    return MALFORMED, token_end, 0, 0, 0, field_offset
                depth += 1
                if depth > MAX_DEPTH:
                    return TOO_DEEP, token_end, 0, 0, 0, field_offset
                list_mask = next_mask if character == _OPEN_ARRAY else 0
        while offset < token_end:
            scratch[residual_end] = text[offset]
            residual_end += 1
            offset += 1
        previous = character
        if depth == 0:
            if status == DIGESTS_ONLY:
                key_count = sort_keys(scratch, key_count)
            return status, offset, key_count, residual_end, field_count, field_offset
    return TRUNCATED, end, 0, 0, 0, field_offset


@compile_kernel
def count_line_feeds(text: bytes, end: int) -> int:
    """Return the number of line feeds in `text[:end]`. Unlike `bytes.count`, this vectorizes."""
    count = 0
    for offset in range(min(end, len(text))):
        count += text[offset] == _LINE_FEED
    return count


@compile_kernel
def decode_digest_list(text: bytes, scratch: Bytes, key_count: int, mask: int) -> int:
    """Decode digests that are 65 bytes apart; return the new key count, or -1 at a non-digest."""
    for offset in range(0, len(text) - SHA256_HEX_LENGTH + 1, SHA256_HEX_LENGTH + 1):
        if key_count == limits.MAX_IDS_PER_RECORD:
            return -1
        if not decode_hex_key(text, offset, scratch, key_count * KEY_SIZE):
            return -1
        scratch[MASKS_OFFSET + key_count] = mask
        key_count += 1
    return key_count
