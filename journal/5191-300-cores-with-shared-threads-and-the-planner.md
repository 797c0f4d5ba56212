# 5191: 300 cores with shared threads and the planner

## The question
[Journal 5190](5190-where-the-time-goes-on-300-cores.md) found that the machines mostly waited. Since then a worker's threads share all open stages, one planner places the work, the epochs' interval follows the load, and successors keep copies. What do 50 workers of six threads take now, do they hold a rate once facts leave the windows, and are the answers right?
