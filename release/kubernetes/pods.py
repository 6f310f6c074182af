"""Runs a chart's pods from an image on one Linux machine, each in namespaces of its own. It stands in for the few parts of
Kubernetes that the drill needs: volumes, variables, host names and probes."""

import json
import re
import shlex
import shutil
import socket
import ssl
import subprocess
import tarfile
import urllib.request
from pathlib import Path

import yaml

DOMAIN = "data.svc.cluster.local"


def sh(script):
    subprocess.run(["bash", "-euc", script], check=True)


class Host:
    """The machine. It must already be in a network and a mount namespace of its own."""

    def __init__(self, work, image):
        self.work, self.root = work, work / "image"
        self.root.mkdir()
        with tarfile.open(image) as archive:
            manifest = json.load(archive.extractfile("manifest.json"))[0]
            self.image = json.load(archive.extractfile(manifest["Config"]))["config"]
            for layer in manifest["Layers"]:
                subprocess.run(
                    ["tar", "-xz", "--exclude=dev/*", "--warning=no-unknown-keyword", "-C", self.root],
                    input=archive.extractfile(layer).read(),
                    check=True,
                )
        self.addresses = {}
        (work / "hosts").write_text("127.0.0.1 localhost\n")
        sh("""mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns; ip link set lo up
              ip link add name pods type bridge; ip address add 10.74.0.1/24 dev pods; ip link set pods up""")

    def connect(self, pod, *names):
        """Gives a pod a network namespace, an address and host names, which it keeps if it is replaced."""
        if pod not in self.addresses:
            number = len(self.addresses) + 2
            self.addresses[pod] = address = f"10.74.0.{number}"
            sh(f"""ip netns add {pod}; ip link add name pod{number} type veth peer name eth0 netns {pod}
                   ip link set pod{number} master pods up; ip -n {pod} address add {address}/24 dev eth0
                   ip -n {pod} link set eth0 up; ip -n {pod} link set lo up""")
            with open(self.work / "hosts", "a") as hosts:
                print(address, pod, *names, file=hosts)
        return self.addresses[pod]

    def directory(self, *path):
        made = self.work.joinpath(*path)
        made.mkdir(parents=True, exist_ok=True)
        shutil.chown(made, 7400, 7400)
        return made

    def pods_of(self, manifests):
        pods = {}
        objects = [each for each in yaml.safe_load_all(Path(manifests).read_text()) if each]
        for each in objects:
            kind, name = each["kind"], each["metadata"]["name"]
            if kind == "ConfigMap":
                for file, text in each["data"].items():
                    (self.directory("config-maps", name) / file).write_text(text)
            elif kind == "Pod":
                pods[name] = Pod(self, name, each["spec"])
            elif kind == "Deployment":
                pods[name] = Pod(self, name, each["spec"]["template"]["spec"], f"{name}.{DOMAIN}")
            elif kind == "StatefulSet":
                for pod in (f"{name}-{ordinal}" for ordinal in range(each["spec"]["replicas"])):
                    spec = dict(each["spec"]["template"]["spec"])
                    claims = [claim["metadata"]["name"] for claim in each["spec"].get("volumeClaimTemplates", [])]
                    spec["volumes"] = spec["volumes"] + [
                        {"name": claim, "persistentVolumeClaim": {"claimName": f"{claim}-{pod}"}} for claim in claims
                    ]
                    pods[pod] = Pod(self, pod, spec, f"{pod}.{each['spec']['serviceName']}.{DOMAIN}")
        return pods


class Pod:
    def __init__(self, host, name, spec, *names):
        self.host, self.name, self.spec = host, name, spec
        self.address = host.connect(name, *names)
        self.log = host.work / f"{name}.log"
        self.process = None

    def start(self):
        for container in self.spec.get("initContainers", []):
            subprocess.run(self.command(container), check=True)
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.command(self.spec["containers"][0]), stdout=log, stderr=log)

    def kill(self):
        """Kills the container. The pod and its emptyDir volumes stay."""
        self.process.kill()
        self.process.wait()

    def delete(self):
        self.kill()
        shutil.rmtree(self.host.work / "pods" / self.name)

    def passes(self, probe_name):
        assert self.process.poll() is None, f"{self.name} has ended:\n{self.log.read_text()[-3000:]}"
        container = self.spec["containers"][0]
        probe = container.get(probe_name, {})
        ports = {port["name"]: port["containerPort"] for port in container.get("ports", [])}
        try:
            if get := probe.get("httpGet"):
                # As the kubelet does, it dials the address and does not check the certificate.
                opener = urllib.request.build_opener(
                    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
                )
                opener.open(f"{get['scheme'].lower()}://{self.address}:{ports[get['port']]}{get['path']}", timeout=5)
            elif tcp := probe.get("tcpSocket"):
                socket.create_connection((self.address, ports[tcp["port"]]), timeout=5).close()
            return True
        except OSError:
            return False

    def command(self, container):
        """Runs a container as the pod's user, on a read-only root."""
        image, root = self.host.image, self.host.root
        variables = dict(each.split("=", 1) for each in ["PATH=/usr/bin:/bin", *image.get("Env", [])])
        variables.update({each["name"]: each.get("value", self.name) for each in container.get("env", [])})
        words = container.get("command", image["Entrypoint"]) + container.get("args", [])
        words = [re.sub(r"\$\((\w+)\)", lambda name: variables[name[1]], word) for word in words]
        volumes = {volume["name"]: volume for volume in self.spec["volumes"]}
        script = [f"mount --bind {root} {root}", f"mount --bind {self.host.work}/hosts {root}/etc/hosts"]
        (root / "etc/hosts").touch()
        for mount in container.get("volumeMounts", []):
            Path(f"{root}{mount['mountPath']}").mkdir(parents=True, exist_ok=True)
            options = "bind,ro" if mount.get("readOnly") else "bind"
            script.append(f"mount -o {options} {self.source_of(volumes[mount['name']])} {root}{mount['mountPath']}")
        user = "{runAsUser}:{runAsGroup}".format(**self.spec["securityContext"])
        script += [
            f"mount --rbind /proc {root}/proc",
            f"mount --rbind /dev {root}/dev",
            f"mount -o remount,bind,ro {root}",
            f"exec chroot --userspec={user} {root} env -i -C {image['WorkingDir']} "
            + shlex.join([f"{name}={value}" for name, value in variables.items()] + words),
        ]
        return ["nsenter", f"--net=/run/netns/{self.name}", "unshare", "--mount", "bash", "-euc", "\n".join(script)]

    def source_of(self, volume):
        if "configMap" in volume:
            return self.host.directory("config-maps", volume["configMap"]["name"])
        if "persistentVolumeClaim" in volume:
            return self.host.directory("disks", volume["persistentVolumeClaim"]["claimName"])
        made = self.host.directory("pods", self.name, volume["name"])
        if secret := volume.get("secret"):
            stored = self.host.work / "secrets" / secret["secretName"]
            for item in secret.get("items") or [{"key": file.name, "path": file.name} for file in stored.iterdir()]:
                file = Path(shutil.copyfile(stored / item["key"], made / item["path"]))
                shutil.chown(file, 0, self.spec["securityContext"]["fsGroup"])
                file.chmod(secret.get("defaultMode", 0o644))
        return made
