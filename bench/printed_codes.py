"""A payee's printed code, for a payer who can reach neither the payee nor a certified node."""

import json
from pathlib import Path


def printed_code(keys: Path, address: str) -> str:
    """The request of the account in a folder of keys, with its voucher. Any other address stays bare."""
    for path in keys.glob("*.key"):
        key = json.loads(path.read_text())
        if key["address"] == address and key["public"] in (key.get("enrolment") or ""):
            return f"kestrel:{address}?voucher={key['enrolment'].split(key['public'], 1)[1]}"
    return address
