"""Real node processes on a loopback address of their own, and the things that can be done to them."""
import asyncio
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from bucket import Bucket
from machine import Machine
from relay import Relay

ROLES = {"c": ("coordinator", 17100), "w": ("worker", 17200), "g": ("gateway", 17300)}
BUCKET_PORT = 17000
RELAY_OFFSET = 1000
POSTGRES_OFFSET = 50
THREADS = int(os.environ.get("FRESHET_THREADS", "1"))  # Of each worker, unless the scenario says how many.


def port(name):
    return ROLES[name[0]][1] + int(name[1:])


def catches(process, number):
    mask = re.search(r"SigCgt:\s+(\w+)", Path(f"/proc/{process.pid}/status").read_text())[1]
    return int(mask, 16) >> (number - 1) & 1


class Cluster:
    def __init__(
        self, binary, folder, record, rng,
        on_s3=False, relayed=False, own_machines=False, route=None, threads=THREADS, memory="2GiB", hurried=False, shift=0,
        disk=None, forks=True,
    ):
        self.binary, self.folder, self.record, self.relayed = binary, folder, record, relayed
        # By role, unless a node has flags of its own.
        self.flags = {"w": ["--threads", str(threads), "--memory", memory], "c": [], "g": []}
        self.flags["w"] += ["--cache-size", disk] if disk else []
        self.flags["w"] += [] if forks else ["--view-cpu-limit", "1h"]
        self.flags["c"] += ["--route", route] if route else []
        self.flags["c"] += ["--epoch-interval", "10ms", "--checkpoint-interval", "100ms"] if hurried else []
        self.shift = {}  # What is added to the port of a node that has moved.
        self.common_shift = shift  # What is added to the ports of all nodes, if there is another cluster.
        self.machines = {} if own_machines else None
        self.workers = [f"w{n + 1}" for n in range(9 if route else 4)]  # Fewer would leave a route nothing to relay.
        self.host = "127.{}.{}.{}".format(*(os.getpid() + (64 << 16)).to_bytes(3, "big"))
        self.bucket = Bucket(rng) if on_s3 else None
        self.running = {}
        self.relays = {}
        self.gateways = [f"http://{self.address(name)}" for name in ("g1", "g2")]

    def address(self, name):
        return f"{self.host}:{port(name) + self.common_shift + self.shift.get(name, 0)}"

    async def open(self):
        if self.bucket:
            await self.bucket.start(self.host, BUCKET_PORT)
        names = ["c1", "c2", *self.workers]
        if self.relayed:
            for name in names:
                self.relays[name] = Relay(self.host, port(name))
                await asyncio.start_server(self.relays[name].serve, self.host, port(name) + RELAY_OFFSET)
        self.start(*names, "g1", "g2")

    def environment(self, name):
        """What a process needs to reach the bucket, which then knows it by this name."""
        return os.environ | {
            "AWS_ENDPOINT": f"http://{self.host}:{BUCKET_PORT}",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "unused",
            "AWS_REGION": "us-east-1",
        }

    def start(self, *names):
        for name in names:
            store = "s3://audit/cluster" if self.bucket else self.folder / "store"
            command = [self.binary, ROLES[name[0]][0], "--store", store, "--name", name, "--listen", self.address(name)]
            command = ["setpriv", "--pdeathsig", "KILL", *command]  # However the audit ends, no node outlives it.
            command += ["--cache", self.folder / "caches" / name]
            command += self.flags.get(name, self.flags[name[0]])
            postgres_port = port(name) + self.common_shift + POSTGRES_OFFSET
            command += ["--pg-listen", f"{self.host}:{postgres_port}"] if name[0] == "g" else []
            command += ["--advertise", f"{self.host}:{port(name) + RELAY_OFFSET}"] if name in self.relays else []
            environment = self.environment(name)
            if self.machines is not None:
                self.machines[name] = self.machines.get(name) or Machine(self.folder, name)
                environment |= self.machines[name].environment
            with open(self.folder / f"{name}.log", "ab") as log:
                # In the audit's own process group, a paused node would get SIGHUP when the shell that began it ends.
                self.running[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment, process_group=0)
        self.record.note(f"start {' '.join(names)}")

    def signal(self, number, names):
        self.record.note(f"{number.name} {' '.join(names)}")
        for name in names:
            self.running[name].send_signal(number)

    def pause(self, *names):
        self.signal(signal.SIGSTOP, names)

    def resume(self, *names):
        self.signal(signal.SIGCONT, names)

    def kill(self, *names):
        for name in names:
            if (code := self.running[name].poll()) is not None:
                self.record.breach("nodes", f"{name} ended by itself with {code}")
        self.signal(signal.SIGKILL, names)
        for name in names:
            self.running.pop(name).wait()

    async def leave(self, name, by_drain=False):
        for _ in range(100):  # No program can answer a signal that comes before its first instruction.
            if catches(self.running[name], signal.SIGTERM):
                break
            await asyncio.sleep(0.05)
        if by_drain:
            self.record.note(f"drain {name}")
            command = [self.binary, "drain", name, "--no-wait", "--gateway", self.address("g1")]
            await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)
        else:
            self.signal(signal.SIGTERM, [name])
        process = self.running.pop(name)
        try:
            if (code := await asyncio.to_thread(process.wait, 60)) != 0:
                self.record.breach("nodes", f"{name} left with exit code {code}")
        except subprocess.TimeoutExpired:
            self.record.breach("nodes", f"{name} did not leave within a minute")
        finally:
            process.kill()

    async def crash(self, *names, seconds=2):
        self.kill(*names)
        await asyncio.sleep(seconds)
        self.start(*names)

    async def freeze(self, *names, seconds=3):
        self.pause(*names)
        await asyncio.sleep(seconds)
        self.resume(*names)

    async def throttle(self, name, seconds):
        """Lets the node run for a tenth of the time."""
        self.record.note(f"throttle {name}")
        for _ in range(int(seconds * 4)):
            self.running[name].send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.225)
            self.running[name].send_signal(signal.SIGCONT)
            await asyncio.sleep(0.025)

    async def blackout(self):
        self.record.blackouts.append(time.time())
        await self.crash(*self.running, seconds=1)

    def close(self):
        self.kill(*self.running)
        for log in self.folder.glob("*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.record.breach("nodes", f"{log.name}: {line}")
