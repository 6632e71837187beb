# Scenario runs of 0.3.0

Every run behind [scenario-results.md](../docs/scenario-results.md), in order, on commit 7db313c.

```text
controller_outage rc=0 ppm=0 run=0 p99=37.9 q=110.2 fq=0 mv=200 shed=0 adm=2000 dpf=1 lag=0.6 maxlag=36.9 cpu=84.3 conn=59 inv=0 busy=0.51 steal=0.0016
controller_slow rc=0 ppm=0 run=0 p99=36.6 q=113.7 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=6.3 cpu=79 conn=50 inv=0 busy=0.47 steal=0.0006
noisy_hosts rc=0 ppm=27.4 run=33.3 p99=92.2 q=289 fq=0 mv=0 shed=0 adm=1500 dpf=1.039 lag=0.4 maxlag=11.5 cpu=80.1 conn=36 inv=0 busy=0.37 steal=0.0002
subset_loss rc=0 ppm=134.1 run=200 p99=34.6 q=261.6 fq=0 mv=0 shed=0 adm=1500 dpf=0.999 lag=0.7 maxlag=23.9 cpu=141.2 conn=67 inv=0 busy=0.57 steal=0.0003
crowd_bursts rc=1 ppm=53.8 run=433.3 p99=93.2 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.011 lag=3.5 maxlag=18.9 cpu=75.6 conn=30 inv=0 busy=0.31 steal=0.0002 [max_blank_run_ms is 433.3333 most 200] {deadline:2,late:61} {rel:61} {12:12,18:7,24:30,30:14}
controller_outage rc=0 ppm=0 run=0 p99=37.4 q=104.5 fq=0 mv=200 shed=0 adm=2000 dpf=1 lag=0.5 maxlag=24.3 cpu=84.2 conn=58 inv=0 busy=0.51 steal=0.0008
controller_slow rc=0 ppm=0 run=0 p99=37.1 q=139.4 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=12.6 cpu=84.4 conn=50 inv=0 busy=0.51 steal=0.0017
noisy_hosts rc=0 ppm=32.6 run=33.3 p99=93.2 q=294 fq=0 mv=0 shed=0 adm=1500 dpf=1.04 lag=0.4 maxlag=6 cpu=83.1 conn=36 inv=0 busy=0.38 steal=0.0004
subset_loss rc=0 ppm=128.1 run=166.7 p99=34.6 q=248.6 fq=0 mv=0 shed=0 adm=1500 dpf=0.999 lag=0.8 maxlag=21.9 cpu=144.4 conn=65 inv=0 busy=0.59 steal=0.0005
crowd_bursts rc=1 ppm=87.2 run=466.7 p99=93.7 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.01 lag=3.4 maxlag=22.4 cpu=72.7 conn=30 inv=0 busy=0.30 steal=0.0002 [max_blank_run_ms is 466.6667 most 200] {deadline:2,late:100} {rel:100} {12:70,30:11,36:21}
controller_outage rc=0 ppm=0 run=0 p99=36.9 q=115.8 fq=0 mv=200 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=6.4 cpu=77.1 conn=57 inv=0 busy=0.47 steal=0.0003
controller_slow rc=0 ppm=0 run=0 p99=36.9 q=107.3 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=7.3 cpu=84.5 conn=50 inv=0 busy=0.51 steal=0.0010
noisy_hosts rc=0 ppm=30.4 run=33.3 p99=92.7 q=175.9 fq=0 mv=0 shed=0 adm=1500 dpf=1.039 lag=0.5 maxlag=8.4 cpu=81.4 conn=38 inv=0 busy=0.38 steal=0.0003
subset_loss rc=0 ppm=74.1 run=133.3 p99=34 q=247.5 fq=0 mv=0 shed=0 adm=1500 dpf=0.999 lag=0.7 maxlag=14.5 cpu=142.1 conn=65 inv=0 busy=0.58 steal=0.0003
crowd_bursts rc=1 ppm=27.4 run=400 p99=94.7 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.011 lag=3.2 maxlag=18.4 cpu=74.4 conn=30 inv=0 busy=0.31 steal=0.0002 [max_blank_run_ms is 400 most 200] {deadline:2,late:30} {rel:30} {12:11,18:12,30:9}
```
