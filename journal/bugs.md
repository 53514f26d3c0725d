# Bugs found, and the layer that found each

| What went wrong | Found by | Fix |
|---|---|---|
