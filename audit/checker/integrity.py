"""The certificate is signed with the lab's key, and commits to the verdict and to every byte of the evidence."""

import base64
import json
import re
import subprocess
from collections.abc import Iterator

from audit.checker.bundle import compute_digest
from audit.checker.history import History, Run

RULES_VERSION = 6
PEM_BLOCK = re.compile(r"-----BEGIN EFFECTCERT (\w+)-----(.*?)-----END EFFECTCERT \1-----", re.DOTALL)


def check_bundle_format(_history: History, run: Run) -> Iterator[str]:
    yield from run.bundle.alterations


def check_stored_schedule(_history: History, run: Run) -> Iterator[str]:
    if run.bundle.schedule_digest != run.verdict["scheduleDigest"]:
        yield f"schedule.json has the digest {run.bundle.schedule_digest}, not {run.verdict['scheduleDigest']}"


def check_rules_version(_history: History, run: Run) -> Iterator[str]:
    if run.verdict.get("rulesVersion") != RULES_VERSION:
        yield f"the verdict has rulesVersion {run.verdict.get('rulesVersion')}, expected {RULES_VERSION}"


def check_certificate(history: History, run: Run) -> Iterator[str]:
    certificate_path = run.output_directory / "certificate.json"
    command = ["openssl", "pkeyutl", "-verify", "-pubin", "-rawin", "-inkey", str(history.public_key_path)]
    command += ["-in", str(certificate_path), "-sigfile", str(certificate_path.with_suffix(".sig"))]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        yield f"openssl rejects the signature: {(result.stdout or result.stderr).strip()}"
    certificate = json.loads(certificate_path.read_bytes())
    for name, digest in (certificate["fileDigests"] | {"evidence/seals.json": certificate["evidenceDigest"]}).items():
        if compute_digest((run.output_directory / name).read_bytes()) != digest:
            yield f"{name} does not match its digest in the certificate"
    for key in ("outcome", "evidenceDigest", "rulesVersion"):
        if certificate.get(key) != run.verdict.get(key):
            yield f"{key} is {certificate.get(key)} in the certificate and {run.verdict.get(key)} in the verdict"
    if certificate["certifying"] or run.verdict["certifying"]:
        yield "the run is marked as certifying, although its profile is weaker than certification"


def check_signed_certificate(_history: History, run: Run) -> Iterator[str]:
    """A customer gets only this file, so it must hold exactly the certificate and the signature."""
    path = run.output_directory / "certificate.signed"
    blocks = PEM_BLOCK.findall(path.read_text()) if path.exists() else []
    expected = [("CERTIFICATE", path.with_suffix(".json")), ("SIGNATURE", path.with_suffix(".sig"))]
    if [(label, base64.b64decode(text)) for label, text in blocks] != [
        (label, file.read_bytes()) for label, file in expected
    ]:
        yield "certificate.signed is not certificate.json followed by certificate.sig"
