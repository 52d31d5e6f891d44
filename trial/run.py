"""run.py PLAN LAST_START: runs each line of the plan (model, then switches), side by side. Later calls print a page each."""
import json, os, subprocess, sys, threading, time
STATE = os.environ.get("STATE", "/tmp/trial")
TOOL = os.environ.get("TOOL", "target/full-size/tool/release/roost-full-size")
BUILT = os.environ.get("BUILT", "target/full-size/tree/release/roost")
MODELS = {
    "hot": (f"--topology {STATE}/hot.json --rate 400000 --objects 50000 --seed 5", "HOT=53 TAIL=150 HOME1=16 HOME2=23"),
    "calm": (f"--topology {STATE}/calm.json --rate 105000 --objects 30000 --seed 5", "TAIL=30"),
    "mid": (f"--topology {STATE}/hot.json --rate 400000 --objects 50000 --seed 6", "HOT=53 TAIL=150 HOME1=18 HOME2=23"),
    "tiny": ("--topology topologies/one-metro.json --rate 2000 --objects 500 --seed 5", "HOT=20 TAIL=30"),
    "full": ("", ""),
}
def run(number, line):
    model, *words = line.split()
    options, switches = MODELS[model]
    env = dict(os.environ, TRIAL_RUN="aaaaaa")
    for word in switches.split() + [w for w in words if not w.startswith("--")]:
        name, value = word.split("=")
        env["TRIAL_" + name] = value
    command = [TOOL, "--root", ".", "--builds", f"{STATE}/b{number}", "--built", BUILT, "--seconds", "1", "--no-checkpoints", "--json"]
    began = time.time()
    try:
        done = subprocess.run(command + options.split() + [w for w in words if w.startswith("--")], env=env, capture_output=True, text=True, timeout=ENDS - began)
    except subprocess.TimeoutExpired:
        return f"{number} {model} timed out"
    try:
        r = json.loads(done.stdout.splitlines()[-1])
        d, w = r["dilated"], r["latency"]["near_writes"]
        kinds = {k["kind"]: k for k in d["thread_kinds"]}
        cost = " ".join(f"{k[0]}{kinds[k]['cpu_micros_per_request']:.0f}/{kinds[k]['wakes_per_request']:.2f}/{kinds[k]['most']*100:.0f}" for k in ("client", "driver", "near-links", "shard") if k in kinds)
        owners = " ".join(f"{o['site']}:{o['misses']}/{o['near_writes']['count']}:{o['near_writes']['p50_ms']:.1f}/{o['near_writes']['p90_ms']:.1f}" for o in r["most_misses"][:0 if model == "calm" else 3])
        return (f"{number} {model} {w['p50_ms']:.2f}/{w['p90_ms']:.2f}/{w['p99_ms']:.2f} >{r['over_10_ms']['near_writes']['missed']*100:.2f}% rd{r['latency']['near_owner_reads']['p99_ms']:.1f} "
                f"cpu{d['cpu_micros_per_request']:.0f} {cost} pk{d['packets_per_request']:.2f} {owners} {'?' * len(d['doubts'])}{'' if r['passed'] else 'FAILED'} {time.time() - began:.0f}s")
    except Exception as error:
        return f"{number} {model} {error!r} {done.stderr[-200:]}"
if not os.path.exists(STATE):
    os.makedirs(STATE)
    open(f"{STATE}/lines", "w").close()
    open(f"{STATE}/taken", "w").close()
    subprocess.run([sys.executable, "trial/models.py", STATE], capture_output=True)
ENDS, lock = time.time() + 870, threading.Lock()
plan = [l.strip() for l in open(sys.argv[1]) if l.strip()]
if not os.path.exists(f"{STATE}/until"):
    open(f"{STATE}/until", "w").write(str(time.time() + float(sys.argv[2])))
until = min(float(open(f"{STATE}/until").read()), time.time() + float(os.environ.get("ROUND", 900)))
taken = set(map(int, open(f"{STATE}/taken").read().split()))
def worker(model):
    while time.time() < until:
        with lock:
            left = [n for n, l in enumerate(plan) if n not in taken and l.split()[0] == model]
            if not left:
                return
            taken.add(left[0])
        line = run(left[0], plan[left[0]])
        with lock:
            open(f"{STATE}/lines", "a").write(line + "\n")
workers = [threading.Thread(target=worker, args=(m,)) for m in sys.argv[3:]]
[w.start() for w in workers]
[w.join() for w in workers]
open(f"{STATE}/taken", "w").write(" ".join(map(str, taken)))
lines = sorted(open(f"{STATE}/lines").readlines(), key=lambda l: int(l.split()[0]) if l.split() and l.split()[0].isdigit() else 999)
page = ""
while lines and len(page + lines[0]) < 1950:
    page += lines.pop(0)
open(f"{STATE}/lines", "w").writelines(lines)
print(page)
