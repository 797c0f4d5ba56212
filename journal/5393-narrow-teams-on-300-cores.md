# 5393: Narrow teams on 300 cores

## The question
After [5391](5391-which-guesses-bind-on-300-cores.md), a large worker serves one team, starved machines stay out, a process has one pool of threads, barriers are cheaper, and relays take the place of most checkpoints. Do 300 cores now hold a rate once facts leave the windows, with default settings, and are the answers right? What binds at 2M?
