"""A bank, written from docs/kits.md, docs/protocol.md and docs/openapi.yaml alone.

It checks what it is told, but keeps nothing on disk, and knows no key holders, added models or restores.
"""

import base64
import contextlib
import hashlib
import http.client
import json
import math
import re
import secrets
import socket
import ssl
import time
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives import hashes, hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec, mlkem, x25519
from cryptography.x509.oid import NameOID
from numpy.typing import NDArray

from second_ckks import Compact, Contributor, Key, profile_of, require
from second_formats import (
    Manifest,
    Terms,
    claim_message,
    copies_statement,
    hash_of,
    piece_header,
    receipt_statement,
    signed_bytes,
)

Json = Any
Tensors = Mapping[str, NDArray[Any]]

NEVER = 2**64  # the first round of a key that has only been offered
KIT_VERSION = 5
PROTOCOL = "18"
PATIENCE_S = 300
MAX_ANSWER_BYTES = 64 << 20
ECDSA = ec.ECDSA(hashes.SHA256())


class RefusalError(Exception):
    def __init__(self, problem: Json):
        super().__init__(f"{problem['code']}: {problem['message']}")
        self.problem, self.code = problem, problem["code"]
        self.is_final = not problem["retry"] or self.code == "missing_acks"


def subject(certificate: x509.Certificate, field: x509.ObjectIdentifier = NameOID.COMMON_NAME) -> str:
    return str(certificate.subject.get_attributes_for_oid(field)[0].value)


@dataclass(frozen=True)
class Signer:
    certificate: x509.Certificate
    authority: x509.Certificate

    def is_revoked_by(self, notice: Json) -> bool:
        revoked = {"role": "node", "name": notice["remove"]} if "remove" in notice else notice.get("revoke")
        role, name = subject(self.certificate, NameOID.ORGANIZATIONAL_UNIT_NAME), subject(self.certificate)
        serials = [{"serial": f"{c.serial_number:x}"} for c in (self.certificate, self.authority)]
        return revoked in [{"role": role, "name": name}, *serials]


class Kit:
    def __init__(self, folder: Path):
        self.folder = folder
        federation = json.loads((folder / "federation.json").read_text())
        require(federation["version"] <= KIT_VERSION, "the kit is too new")
        self.federation = bytes.fromhex(federation["genesis"])
        self.model = [tensor for tensor in federation["model"] if not tensor.get("local")]
        self.nodes = federation["nodes"]
        self.terms = Terms(**federation["terms"])
        self.certificate = x509.load_pem_x509_certificate((folder / "cert.pem").read_bytes())
        self.name = subject(self.certificate)
        self.edition = int((folder / "edition").read_text())
        self._keys = sorted(map(self._read_key, (folder / "keys").glob("*.pem")), key=lambda key: key[0])

    @staticmethod
    def _read_key(path: Path) -> tuple[int, int, Key]:
        data = base64.b64decode(path.read_text().split("-----")[2])
        require(data[0] == 3, "the key file has an unknown version")
        if offered := re.fullmatch(r"(\d+)-offered-\w+\.pem", path.name):
            return int(offered[1]), NEVER, Key(data[1:33], data[33:])
        name = re.fullmatch(r"(\d+)-from-round-(\d+)-\w+\.pem", path.name)
        serial, first_round = map(int, name.groups()) if name else (0, 0)
        return serial, first_round, Key(data[1:33], data[33:])

    def key_to_encrypt(self, round: int) -> Key:
        usable = [key for _, first_round, key in self._keys if first_round <= round]
        return usable[-1] if usable else self._keys[0][2]

    def use_key_from(self, round: int, named: bytes) -> None:
        """named is the key of that round, on the word of two nodes."""
        require(any(key.id == named for _, _, key in self._keys), "the kit lacks the round's key")
        self._keys = [
            (s, min(first, round) if key.id == named else first, key) for s, first, key in self._keys
        ]

    def take_keys(self, bundle: Json) -> None:
        """Keep the new keys of a letter, in memory. This client leaves its certificate as it is."""
        signed = bundle["letters"][0]
        authority = x509.load_pem_x509_certificate((self.folder / "member-ca.pem").read_bytes()).public_key()
        assert isinstance(authority, ec.EllipticCurvePublicKey)
        text = signed["text"].encode()
        authority.verify(base64.b64decode(signed["signature"]), signed_bytes("letter", text), ECDSA)
        letter = json.loads(text)
        require(letter["federation"] == self.federation.hex(), "the letter is another federation's")
        if letter["edition"] <= self.edition:
            return
        info = b"sealedsum/v1/letter" + self.federation + letter["edition"].to_bytes(8, "big")
        suite = hpke.Suite(hpke.KEM.MLKEM768_X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
        sealed, certificate = base64.b64decode(letter["sealed"]), base64.b64decode(letter["certificate"])
        secrets = suite.decrypt(sealed, self._seal_key(), info=info + certificate)
        for i, named in enumerate(letter["keys"]):
            plan = base64.b64decode(bundle["plans"][named["plan"]])
            require(hash_of(plan).hex() == named["plan"], "a key's plan is damaged")
            if named["generation"] > self._keys[-1][0]:
                self._keys.append((named["generation"], NEVER, Key(secrets[33 * i + 1 :][:32], plan)))
        self.edition = letter["edition"]

    def _seal_key(self) -> hpke.MLKEM768X25519PrivateKey:
        seed = base64.b64decode((self.folder / "seal-key.pem").read_text().split("-----")[2])
        both = hashlib.shake_256(seed).digest(96)
        lattice = mlkem.MLKEM768PrivateKey.from_seed_bytes(both[:64])
        return hpke.MLKEM768X25519PrivateKey(lattice, x25519.X25519PrivateKey.from_private_bytes(both[64:]))

    def key_to_decrypt(self, key_id: bytes) -> Key:
        return {key.id: key for _, _, key in self._keys}[key_id]

    def flatten(self, tensors: Tensors) -> NDArray[np.float64]:
        return np.concatenate([tensors[tensor["name"]].ravel() for tensor in self.model]).astype(np.float64)

    def unflatten(self, vector: NDArray[Any]) -> Tensors:
        parts = np.split(vector, np.cumsum([math.prod(tensor["shape"]) for tensor in self.model])[:-1])
        return {t["name"]: part.reshape(t["shape"]) for t, part in zip(self.model, parts, strict=True)}

    def sign(self, purpose: str, message: bytes) -> Json:
        key = serialization.load_pem_private_key((self.folder / "key.pem").read_bytes(), None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        certificate = self.certificate.public_bytes(serialization.Encoding.DER)
        value = key.sign(signed_bytes(purpose, message), ECDSA)
        return {
            "certificate": base64.b64encode(certificate).decode(),
            "value": base64.b64encode(value).decode(),
        }

    def verify(self, role: str, purpose: str, message: bytes, der: bytes, value: bytes) -> Signer:
        """Check a signature and its certificate."""
        certificate, file = x509.load_der_x509_certificate(der), "node" if role == "node" else "member"
        pems = b"".join(path.read_bytes() for path in self.folder.glob(f"*{file}-ca.pem"))
        issuers = [ca for ca in x509.load_pem_x509_certificates(pems) if ca.subject == certificate.issuer]
        require(bool(issuers), "the signer's authority is unknown")
        certificate.verify_directly_issued_by(issuers[0])
        require(subject(certificate, NameOID.ORGANIZATIONAL_UNIT_NAME) == role, f"the signer is not a {role}")
        key = certificate.public_key()
        assert isinstance(key, ec.EllipticCurvePublicKey)
        key.verify(value, signed_bytes(purpose, message), ECDSA)
        return Signer(certificate, issuers[0])

    def verify_json(self, role: str, purpose: str, message: bytes, signature: Json) -> Signer:
        der, value = base64.b64decode(signature["certificate"]), base64.b64decode(signature["value"])
        return self.verify(role, purpose, message, der, value)


def decompress(answer: bytes) -> bytes:
    reader = zlib.decompressobj(wbits=16 + zlib.MAX_WBITS)  # gzip
    data = reader.decompress(answer, MAX_ANSWER_BYTES)
    require(reader.eof, "a compressed answer is cut short, or grows too large")
    return data


class Cluster:
    def __init__(self, kit: Kit):
        self.urls = {node["name"]: node["url"] for node in kit.nodes}
        self._tls = ssl.create_default_context(cafile=kit.folder / "node-ca.pem")
        self._tls.minimum_version = ssl.TLSVersion.TLSv1_3
        self._tls.load_cert_chain(kit.folder / "cert.pem", kit.folder / "key.pem")

    def call(
        self,
        method: str,
        path: str,
        body: Json = None,
        at: Sequence[str] = (),
        ticket: str = "",
        held: bytes = b"",
    ) -> bytes:
        """Ask the nodes in turn until one answers, or refuses for good. held is the start of a shard."""
        headers = {"Sealedsum-Protocol": PROTOCOL, "Accept-Encoding": "gzip"}
        headers |= {"Sealedsum-Ticket": ticket} if ticket else {}
        headers |= {"Range": f"bytes={len(held)}-"} if held else {}
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        give_up = time.monotonic() + PATIENCE_S
        while True:
            for node in at or self.urls:
                try:
                    status, answer = self._ask(node, method, path, data, headers)
                    return held + answer if status == 206 else answer
                except (RefusalError, ConnectionError, TimeoutError) as error:
                    if time.monotonic() > give_up or (isinstance(error, RefusalError) and error.is_final):
                        raise
            time.sleep(0.2)

    def _ask(
        self, node: str, method: str, path: str, data: bytes | None, headers: dict[str, str]
    ) -> tuple[int, bytes]:
        url = urlsplit(self.urls[node])
        connection = http.client.HTTPConnection(url.netloc)
        with self._tls.wrap_socket(
            socket.create_connection((url.hostname, url.port or 443), 60), server_hostname=node
        ) as connection.sock:
            connection.request(method, path, data, headers)
            with connection.getresponse() as response:
                if response.status >= 400:
                    raise RefusalError(json.loads(response.read()))
                answer, is_compressed = response.read(), response.getheader("Content-Encoding") == "gzip"
                return response.status, decompress(answer) if is_compressed else answer

    def shard(self, path: str, replicas: Sequence[str]) -> bytes:
        try:
            return self.call("GET", path, at=replicas)
        except http.client.IncompleteRead as cut:
            return self.call("GET", path, at=replicas[::-1], held=cut.partial)

    def await_publication(self, round: int) -> None:
        """Return once two nodes say that a round has published."""
        agreed: set[str] = set()
        give_up = time.monotonic() + PATIENCE_S
        while len(agreed) < 2:
            require(time.monotonic() < give_up, "no second node says that the round has published")
            for node in self.urls.keys() - agreed:
                with contextlib.suppress(RefusalError, ConnectionError, TimeoutError):
                    _, info = self._ask(
                        node, "GET", f"/v1/rounds/{round}", None, {"Sealedsum-Protocol": PROTOCOL}
                    )
                    if json.loads(info)["phase"] in ("published", "retired"):
                        agreed.add(node)

    def round_info(self, method: str, path: str, body: Json = None) -> Json:
        info = json.loads(self.call(method, path, body))
        self.urls |= {node["name"]: node["url"] for node in info["nodes"]}
        return info


def runs_of(info: Json) -> list[list[int]]:
    """Put shards with the same replicas in twos, if two pieces are sure to fit in a run."""
    by_replicas: dict[tuple[str, ...], list[int]] = {}
    for shard, replicas in enumerate(info["piece_replicas"]):
        by_replicas.setdefault(tuple(replicas), []).append(shard)
    length = 2 if info["update_bytes"] / len(info["piece_replicas"]) < 1e6 else 1
    return [same[i : i + length] for same in by_replicas.values() for i in range(0, len(same), length)]


class SecondBank:
    def __init__(self, kit: Path):
        self.kit = Kit(kit)
        self.cluster = Cluster(self.kit)
        self.sent: dict[int, Contributor] = {}
        self.began_ms: dict[int, float] = {}
        self.notices: list[Json] = []
        self.notices_hash = self.kit.federation
        self.last_fetched: Manifest | None = None
        self.last_average: tuple[int, NDArray[Any]] = 0, np.zeros(0)
        self.parts_read: list[str] = []

    def submit(self, tensors: Tensors, round: int, weight: int) -> Json:
        """If a replica was replaced meanwhile, start again under a new nonce."""
        while True:
            try:
                return self._submit_once(tensors, round, weight)
            except RefusalError as refusal:
                if refusal.code != "missing_acks":
                    raise

    def _key_of(self, round: int) -> bytes:
        """Read the mail at one node after another, until enough name the same key."""
        named = []
        needed = 2
        for node in list(self.cluster.urls):
            path = f"/v1/mail?after={self.kit.edition}&round={round}"
            mail = json.loads(self.cluster.call("GET", path, at=[node]))
            if "bundle" in mail:
                self.kit.take_keys(mail["bundle"])
            named.append(mail["key"])
            needed = min(max(needed, mail["witnesses"]), 3)
            if named.count(mail["key"]) >= needed:
                break
        else:
            require(False, "too few nodes name the same key")
        return bytes.fromhex(mail["key"])

    def _submit_once(self, tensors: Tensors, round: int, weight: int) -> Json:
        self.kit.use_key_from(round, self._key_of(round))
        kit, key = self.kit, self.kit.key_to_encrypt(round)
        self.began_ms.setdefault(round, 1000 * time.time())
        request = {"key": key.id.hex(), "weight": weight}
        info = self.cluster.round_info("POST", f"/v1/rounds/{round}/begin", request)
        require(Terms(**info["terms"]).is_at_least(kit.terms), "the round's terms are too weak")

        sender = Contributor(kit.name, weight, secrets.token_bytes(12))
        ciphertexts = profile_of(key, round).encrypt(kit.flatten(tensors), sender)
        sent: dict[int, Json] = {}
        for run in runs_of(info):
            sent |= self._send(info, key, sender, run, ciphertexts)
        pieces = [sent[shard] for shard in sorted(sent)]
        digest = hash_of(*(bytes.fromhex(piece["hash"]) for piece in pieces))
        claim = {
            "key": key.id.hex(),
            "nonce": sender.nonce.hex(),
            "weight": weight,
            "pieces": pieces,
            "terms": vars(kit.terms),
            "signature": kit.sign(
                "claim", claim_message(kit.federation, key.id, round, kit.terms, 0, sender, digest)
            ),
        }
        receipt = json.loads(
            self.cluster.call("POST", f"/v1/rounds/{round}/commit", claim, info["piece_replicas"][0])
        )

        fingerprint = key.format.add_fingerprints([bytes.fromhex(piece["fingerprint"]) for piece in pieces])
        statement = receipt_statement(round, sender, digest, fingerprint)
        if receipt.get("is_pending"):
            self._await_disks(round, digest, info["piece_replicas"])
            answer = self.cluster.call("POST", f"/v1/rounds/{round}/confirm", None, info["piece_replicas"][0])
            receipt = json.loads(answer)
        first = subject(kit.verify_json("node", "receipt", statement, receipt["signature"]).certificate)
        self._confirm(round, statement, {first: receipt["witnesses"]}, info["piece_replicas"][0])
        self._await_disks(round, digest, info["piece_replicas"])
        self.sent[round] = sender
        return receipt

    def _confirm(self, round: int, statement: bytes, needed: dict[str, int], nodes: list[str]) -> None:
        while len(needed) < min(max(2, *needed.values()), 3):
            others = [node for node in nodes if node not in needed]
            receipt = json.loads(self.cluster.call("POST", f"/v1/rounds/{round}/confirm", None, others))
            signature = self.kit.verify_json("node", "receipt", statement, receipt["signature"])
            signer = subject(signature.certificate)
            assert signer not in needed, "a node has passed on another's signature"
            needed[signer] = receipt["witnesses"]

    def _await_disks(self, round: int, digest: bytes, placement: list[list[str]]) -> None:
        give_up = time.monotonic() + PATIENCE_S
        while True:
            challenge = secrets.token_bytes(12)
            question = {"digest": digest.hex(), "challenge": challenge.hex()}
            path = f"/v1/rounds/{round}/copies"
            answer = json.loads(self.cluster.call("POST", path, question, placement[0]))
            asked = [bytes.fromhex(one) for one in answer["asked"]]
            require(hash_of(digest, challenge) in asked, "the statements answer another question")
            said = {}
            for held in answer["held"]:
                statement = copies_statement(round, asked, held)
                signer = self.kit.verify_json("node", "copies", statement, held["signature"])
                said[subject(signer.certificate)] = held
            holders = [[h for h in said.values() if i in h.get("shards", [])] for i in range(len(placement))]
            safe = [len(some) >= 3 or sum(h.get("no_third", False) for h in some) >= 2 for some in holders]
            if all(safe) and not answer.get("is_pending"):
                return
            require(time.monotonic() < give_up, "the update is counted, but is not yet on three disks")
            time.sleep(0.25)

    def _send(
        self, info: Json, key: Key, sender: Contributor, run: list[int], ciphertexts: list[bytes]
    ) -> dict[int, Json]:
        round, shards = info["round"], len(info["piece_replicas"])
        headers, bodies, pieces = b"", b"", {}
        for shard in run:
            indices = range(shard * len(ciphertexts) // shards, (shard + 1) * len(ciphertexts) // shards)
            own = ciphertexts[indices.start : indices.stop]
            fingerprint = key.format.fingerprint(indices.start, own)
            header, body = piece_header(key.id, round, sender, shard, indices, fingerprint), b"".join(own)
            headers, bodies = headers + header, bodies + body
            pieces[shard] = {"hash": hash_of(header, body).hex(), "fingerprint": fingerprint.hex()}
        path = f"/v1/rounds/{round}/pieces/" + ",".join(piece["hash"] for piece in pieces.values())
        answer = self.cluster.call(
            "PUT", path, headers + bodies, info["piece_replicas"][run[0]], info.get("ticket", "")
        )
        return {shard: piece | {"acks": json.loads(answer)["acks"]} for shard, piece in pieces.items()}

    def fetch(self, round: int) -> tuple[Tensors, Manifest]:
        manifest = self._manifest(round, "wait_ms=5000")
        self._check_vouchers(manifest, self._notices_of(manifest))
        self.cluster.await_publication(round)
        key = self.kit.key_to_decrypt(manifest.key_id)
        require(json.loads(manifest.format_json) == key.plan["residue"], "the format is not the key's")
        require(manifest.terms.is_at_least(self.kit.terms), "the round's terms are too weak")
        require(manifest.terms.is_met_by(manifest.banks), "the round does not meet its terms")
        require(round not in self.sent or self.sent[round] in manifest.banks, "this bank was left out")
        self._check_chain(manifest)

        profile, last = profile_of(key, round), self.last_average
        placement = self.cluster.round_info("GET", f"/v1/rounds/{round}")["piece_replicas"]
        self.parts_read = []
        has_guess = manifest.low_bits > 0 and last[0] == manifest.previous_round > 0
        if isinstance(profile, Compact) and not profile.is_summed and has_guess:
            shards = self._restore(manifest, placement, profile, last[1])
        else:
            shards = self._download(manifest, placement, "aggregate")
        average = profile.decrypt(b"".join(shards), manifest.banks)
        self.last_average = round, average
        return self.kit.unflatten(average), manifest

    def _download(self, manifest: Manifest, placement: list[list[str]], part: str) -> list[bytes]:
        self.parts_read.append(part)
        paths = [f"/v1/rounds/{manifest.round}/shards/{shard}/{part}" for shard in range(manifest.shards)]
        shards = [self.cluster.shard(path, at) for path, at in zip(paths, placement, strict=True)]
        require(manifest.names(part, shards), "a shard is not the manifest's")
        return shards

    def _restore(
        self, manifest: Manifest, placement: list[list[str]], profile: Compact, guess: NDArray[np.float32]
    ) -> list[bytes]:
        lows = self._download(manifest, placement, "low")
        shards = profile.restore(lows, manifest.low_bits, guess, manifest.banks)
        if not manifest.names("aggregate", shards):
            highs = self._download(manifest, placement, "high")
            shards = [profile.join(*both, manifest.low_bits) for both in zip(lows, highs, strict=True)]
            require(manifest.names("aggregate", shards), "the two parts do not make the aggregate")
        return shards

    def _manifest(self, round: int, query: str) -> Manifest:
        manifest = Manifest(self.cluster.call("GET", f"/v1/rounds/{round}/manifest?{query}"))
        require(
            (manifest.federation, manifest.round) == (self.kit.federation, round), "this is another round"
        )
        return manifest

    def _notices_of(self, manifest: Manifest) -> list[Json]:
        """Return the notices that the manifest covers, with those that this bank already knew."""
        notices, running = list(self.notices), self.notices_hash
        while running != manifest.notices_hash:
            page = json.loads(self.cluster.call("GET", f"/v1/notices?after={len(notices)}"))
            require(bool(page), "the notices do not lead to the manifest's hash")
            text = page[0]["text"].encode()
            signer = self.kit.verify_json("operator", "order", text, page[0]["signature"])
            require(not any(map(signer.is_revoked_by, notices)), "a notice's signer was revoked")
            notice = json.loads(text)
            notice["at"]["latest"] = min(notice["at"]["latest"], manifest.round - 1)
            notices.append(notice)
            running = hash_of(running, hash_of(text))
        return notices

    def _check_vouchers(self, manifest: Manifest, notices: list[Json]) -> None:
        began = [at for round, at in self.began_ms.items() if round <= manifest.round]
        nodes: list[set[str]] = [set() for _ in manifest.results]
        for voucher in manifest.vouchers:
            message = manifest.voucher_message(voucher.results)
            signer = self.kit.verify("node", "voucher", message, voucher.certificate, voucher.signature)
            expired = 1000 * signer.certificate.not_valid_after_utc.timestamp() < max(
                [manifest.opened_ms, *began]
            )
            if expired or any(signer.is_revoked_by(n) for n in notices if n["at"]["latest"] < manifest.round):
                continue
            for shard, result in voucher.results:
                if result == manifest.results[shard]:
                    nodes[shard].add(subject(signer.certificate))
        require(all(len(names) >= 2 for names in nodes), "a shard lacks two vouchers")
        self.notices, self.notices_hash = notices, manifest.notices_hash

    def _check_chain(self, manifest: Manifest) -> None:
        """Follow the chain back to the last round that was fetched. This bank fetches rounds in order."""
        link, last = manifest, self.last_fetched
        while last and link.round > last.round:
            links = [(link.previous_round, link.previous_hash), *link.shortcuts]
            number, wanted = min((each for each in links if each[0] >= last.round), default=links[0])
            earlier = self._manifest(number, "detail=bare")
            require(earlier.hash == wanted, "the chain of manifests is broken")
            link = earlier
        require(last is None or link.hash == last.hash, "the cluster has changed a round that was fetched")
        self.last_fetched = manifest
