"""Replaces a killed server's data with a possible result of a power loss, from the records of power_loss.c."""

import os
import random
import shutil
import subprocess
from pathlib import Path

from checks.harness.process_cluster import Server

SECTOR_BYTES, BLOCK_BYTES = 512, 1 << 16


def enable_power_loss(server: Server) -> None:
    """Takes effect at the server's next start."""
    library = server.cluster.root / "power_loss.so"
    if not library.exists():
        subprocess.run(["gcc", "-shared", "-fPIC", Path(__file__).with_suffix(".c"), "-o", library], check=True)
    server.environment |= {"LD_PRELOAD": str(library), "DISK_DIRECTORY": str(server.disk_directory)}
    server.data_directory.mkdir(exist_ok=True)
    reset_records(server)


def reset_records(server: Server) -> None:
    """Records all files of the stopped server as synced."""
    records = server.disk_directory / "synced"
    shutil.rmtree(records, ignore_errors=True)
    records.mkdir()
    for directory, directory_names, file_names in os.walk(server.data_directory):
        inodes = {name: Path(directory, name).stat().st_ino for name in directory_names + file_names}
        entries = "".join(f"{inode} {name}\n" for name, inode in inodes.items())
        (records / f"{os.stat(directory).st_ino}.entries").write_text(entries)
        for name in file_names:
            if not (link := records / f"{inodes[name]}.link").exists():
                link.hardlink_to(Path(directory, name))
                shutil.copy(link, link.with_suffix(".content"))


def drop_unsynced_writes(server: Server, generator: random.Random) -> None:
    image = server.disk_directory / "image"
    write_image(server.disk_directory / "synced", server.data_directory, image, generator)
    shutil.rmtree(server.data_directory)
    image.rename(server.data_directory)
    reset_records(server)


def write_image(records: Path, directory: Path, image: Path, generator: random.Random) -> None:
    """Each inode of directory keeps either its synced or its current names."""
    image.mkdir()
    entries = records / f"{directory.stat().st_ino}.entries"
    lines = entries.read_text().splitlines() if entries.exists() else []
    inodes = {name: int(inode) for inode, name in (line.split(" ", 1) for line in lines)}
    current_inodes = {path.name: path.stat().st_ino for path in directory.iterdir()}
    current_fraction = generator.choice([0, 0.5, 1])
    for changed in sorted({*inodes.values(), *current_inodes.values()}):
        if generator.random() < current_fraction:
            # A name that a rename has replaced is never absent.
            inodes = {name: inode for name, inode in inodes.items() if inode != changed or name in current_inodes}
            inodes |= {name: inode for name, inode in current_inodes.items() if inode == changed}
    current_paths = {inode: directory / name for name, inode in current_inodes.items()}
    image_paths: dict[int, Path] = {}
    for name, inode in inodes.items():
        source = current_paths.get(inode, records / f"{inode}.link")
        if source.is_dir():
            write_image(records, source, image / name, generator)
        elif inode in image_paths:
            (image / name).hardlink_to(image_paths[inode])
        elif source.exists():
            image_paths[inode] = image / name
            # The clock file is written with O_DSYNC, which power_loss.c does not record.
            synced = source if name == "clock" else records / f"{inode}.content"
            synced_bytes = synced.read_bytes() if synced.exists() else b""
            (image / name).write_bytes(mix_contents(synced_bytes, source.read_bytes(), generator))


def mix_contents(synced: bytes, current: bytes, generator: random.Random) -> bytes:
    """Each overwritten sector keeps either content, and the file keeps a random prefix of what was appended."""
    current_fraction = generator.choice([0, 0.5, 0.9, 1])
    if current_fraction in (0, 1) or len(current) < len(synced) or current == synced:
        return current if current_fraction else synced
    mixed = bytearray(current[: generator.randint(len(synced), len(current))])
    for block in range(0, len(synced), BLOCK_BYTES):
        if synced[block : block + BLOCK_BYTES] != current[block : block + BLOCK_BYTES]:
            for offset in range(block, min(block + BLOCK_BYTES, len(synced)), SECTOR_BYTES):
                if generator.random() > current_fraction:
                    sector = synced[offset : offset + SECTOR_BYTES]
                    mixed[offset : offset + len(sector)] = sector
    return bytes(mixed)
