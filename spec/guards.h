/* GUARD(name) is true unless the model is built with -DWITHOUT_name. */
#define GUARD(name) GUARD_IS_ON(WITHOUT_##name)
#define GUARD_IS_ON(setting) GUARD_LOOK_UP(setting)
#define GUARD_LOOK_UP(setting) GUARD_SECOND(GUARD_REMOVED_##setting, true, unused)
#define GUARD_REMOVED_1 unused, false
#define GUARD_SECOND(...) GUARD_PICK(__VA_ARGS__)
#define GUARD_PICK(first, second, ...) second
