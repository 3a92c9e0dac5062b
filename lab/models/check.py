"""Three banks average public models on five nodes, one of which is killed. `make check-models` runs this.

Each bank moves the published weights by a step of its own, as training would. Every command runs with
no flag about the model. The result must be within the promised error of the average in float64, have the
bank's own local tensors, load into the model, and give the answers that the exact average gives.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import huggingface_hub
import timm
import torch
import transformers
from safetensors import safe_open
from safetensors.torch import load_file, save_file

MODELS = [
    "sentence-transformers/all-MiniLM-L6-v2",
    "timm/resnet18.a1_in1k",
    "microsoft/resnet-50",
    "distilbert/distilgpt2",
    "google-t5/t5-small",
    "openai/whisper-tiny",
    "facebook/dinov2-small",
]
WEIGHTS = [3000, 1000, 500]
STEP = 1e-4
PROMISED_ERROR = 1e-3
# Of the largest output. Dead channels of batch normalization multiply the noise by up to 300.
ANSWER_ERROR = 0.005

Tensors = dict[str, torch.Tensor]


def run(program: Path, *args: object) -> Any:
    done = subprocess.run([program, *map(str, args), "--json"], capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"sealedsum {args[0]} failed: {done.stderr}")
    return json.loads(done.stdout)


def download(name: str, file: str) -> Path:
    """A file that an earlier run has downloaded is used again, so that runs can be compared."""
    kept = huggingface_hub.try_to_load_from_cache(name, file)
    return Path(kept if isinstance(kept, str) else huggingface_hub.hf_hub_download(name, file))


def trained(published: Tensors, local: set[str], bank: int) -> Tensors:
    """Each bank's counters and variances differ too, so that another's cannot pass for its own."""
    random = torch.Generator().manual_seed(bank)
    update = {}
    for name, tensor in sorted(published.items()):
        if name not in local:
            tensor = (tensor + STEP * torch.randn(tensor.shape, generator=random)).to(tensor.dtype)
        elif name.endswith("num_batches_tracked"):
            tensor = tensor + bank
        elif name.removesuffix("running_var") + "num_batches_tracked" in published:  # and so is not frozen
            tensor = tensor * (1 + bank / 100)
        update[name] = tensor
    return update


def answers(name: str, file: Path) -> torch.Tensor:
    """Loads a file as the model's library does, and returns the outputs for fixed inputs."""
    random = torch.Generator().manual_seed(0)
    images = torch.randn(2, 3, 224, 224, generator=random)
    if name.startswith("timm/"):
        model = timm.create_model(name.removeprefix("timm/"), checkpoint_path=file)
        return torch.as_tensor(model.eval()(images))
    folder = file.with_suffix(".model")
    folder.mkdir()
    shutil.copy(download(name, "config.json"), folder)
    (folder / "model.safetensors").symlink_to(file)
    config = transformers.AutoConfig.from_pretrained(folder)
    kind = getattr(transformers, config.architectures[0], transformers.AutoModel)
    model = kind.from_pretrained(folder, dtype=torch.float32).eval()
    words = torch.randint(100, 1000, (2, 12), generator=random)
    inputs = {
        "input_ids": words,
        "pixel_values": images,
        "input_features": torch.randn(2, 80, 3000, generator=random),
        "input_values": torch.randn(2, 16000, generator=random),
    }
    given = {model.main_input_name: inputs[model.main_input_name]}
    if config.is_encoder_decoder and hasattr(config, "vocab_size"):
        given["decoder_input_ids"] = words
    return torch.as_tensor(model(**given)[0])


def average(program: Path, source: Path, folder: Path) -> tuple[Any, list[Path], list[Path]]:
    """Plays one round. Returns the model's description, and the files that the banks sent and fetched."""
    cluster = folder / "cluster"
    kits = [cluster / "banks" / f"bank-000{bank + 1}" for bank in range(len(WEIGHTS))]
    sent, fetched = ([folder / f"{kind}{kit.name}.safetensors" for kit in kits] for kind in ("from-", "to-"))
    size = "--nodes", 5, "--banks", len(kits)
    nodes = run(program, "dev", "up", "--dir", cluster, *size, "--model", source)["nodes"]
    try:
        about = run(program, "describe", "--kit", kits[0])
        local = {tensor["name"] for tensor in about["local"]}
        with safe_open(source, "pt") as file:
            metadata = file.metadata()
        for bank, kit in enumerate(kits):
            save_file(trained(load_file(source), local, bank), sent[bank], metadata)
            terms = "--round", 1, "--after", 0, "--weight", WEIGHTS[bank]
            about["bytes"] = run(program, "submit", "--kit", kit, *terms, sent[bank])["bytes"]
            if bank == 0:
                os.kill(nodes[1]["pid"], signal.SIGKILL)
        for kit, out in zip(kits, fetched, strict=True):
            run(program, "fetch", "--kit", kit, "--round", 1, "--wait", "20m", "--out", out)
    finally:
        run(program, "dev", "down", "--dir", cluster)
    shutil.rmtree(cluster)
    return about, sent, fetched


def check(program: Path, name: str, folder: Path) -> bool:
    began = time.monotonic()
    about, sent, fetched = average(program, download(name, "model.safetensors"), folder)
    seconds = time.monotonic() - began
    updates, results = [load_file(path) for path in sent], [load_file(path) for path in fetched]
    local = {tensor["name"] for tensor in about["local"]}
    is_own = all(
        result.keys() == update.keys() and all(torch.equal(result[key], update[key]) for key in local)
        for update, result in zip(updates, results, strict=True)
    )
    exact, errors = dict(updates[-1]), []
    for key in exact.keys() - local:
        total = torch.stack([w * u[key].double() for w, u in zip(WEIGHTS, updates, strict=True)]).sum(0)
        errors += [(result[key] - total / sum(WEIGHTS)).abs().max() for result in results]
        exact[key] = (total / sum(WEIGHTS)).float()
    save_file(exact, folder / "exact.safetensors", {"format": "pt"})
    got, wanted = answers(name, fetched[-1]), answers(name, folder / "exact.safetensors")
    error, off = float(torch.stack(errors).max()), float((got - wanted).abs().max() / wanted.abs().max())
    is_right = is_own and error <= min(about["error_bound"], PROMISED_ERROR) and off <= ANSWER_ERROR
    print(
        f"| {name} | {len(local)} | {about['bound']:g} | {about['bytes'] / 1e6:.0f} "
        f"| {about['error_bound']:.1e} | {error:.1e} | {off:.1e} | {seconds:.0f} "
        f"| {'right' if is_right else 'WRONG'} |",
        flush=True,
    )
    return is_right


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the sealedsum command")
    parser.add_argument("models", nargs="*", default=MODELS, help="names on the Hugging Face Hub")
    args = parser.parse_args()
    torch.set_grad_enabled(False)
    print(
        "| model | local tensors | bound | upload, MB | error allowed | error | answers off by | seconds | |"
    )
    print("| --- " * 9 + "|")
    outcomes = []
    for name in args.models:
        with tempfile.TemporaryDirectory() as folder:
            outcomes.append(check(args.program.absolute(), name, Path(folder)))
    raise SystemExit(0 if all(outcomes) else 1)


if __name__ == "__main__":
    main()
