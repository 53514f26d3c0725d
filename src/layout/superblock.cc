#include "layout/superblock.h"

namespace atsfs {
namespace {

Status require_format(uint32_t format, Features features, Features known) {
  if (format > current_format) {
    return fail(Code::unsupported,
                "the volume has format {} and this atsfs uses format {}; install a newer atsfs",
                format, current_format);
  }
  if (format < current_format || Features::of_the_oldest_volume() - features) {
    return fail(
        Code::unsupported,
        "the volume has a format from atsfs 0.2 or before, which this version does not read; "
        "copy its files to a new volume, or run 'atsfs upgrade' of the release that wrote it and "
        "of each later one");
  }
  return require_features(features, known);
}

}  // namespace

Status Deadlines::check() const {
  if (grace >= min_grace && grace <= stale_window && stale_window <= max_stale_window) return ok();
  return fail(Code::invalid,
              "the grace ({}) and the stale window ({}) must each be {} to {}, and the grace no "
              "longer than the window; see --grace and --stale-window",
              format_duration(grace), format_duration(stale_window), format_duration(min_grace),
              format_duration(max_stale_window));
}

void Superblock::set_deadlines(Deadlines next) {
  stale_window = next.stale_window;
  shorter_grace = next.grace == next.stale_window ? 0s : next.grace;
}

bool Superblock::is_valid(const Geometry&) const {
  return format == current_format && shape.is_valid() && deadlines().check() &&
         max_io_delay >= 0s && max_io_delay <= 24h && label.size() <= max_label_bytes;
}

SettingsNote judge_settings_note(std::span<const uint8_t> note,
                                 std::span<const uint8_t> first_sector, const Geometry& geometry) {
  const auto noted = decode<Superblock>(note, geometry, geometry.settings_note());
  if (!noted) return {};
  const auto original = decode<Superblock>(first_sector, geometry, superblock_address);
  if (!original) return {noted->stamp.version, noted->record.version_of_copy, noted->record};
  const Superblock &has = original->record, &later = noted->record;
  // To do without a verdict on draining costs only resets.
  const bool has_lost = has.deadlines() != later.deadlines() || later.features - has.features ||
                        (has.drains_on != 0 && has.drains_on != later.drains_on);
  if (has_lost && original->stamp.version < noted->stamp.version)
    return {noted->stamp.version, later.version_of_copy, later};
  return {noted->stamp.version, later.version_of_copy};
}

Status require_no_repair(const Superblock& superblock) {
  if (!superblock.under_repair) return ok();
  return fail(Code::busy, "a repair has not finished; run 'atsfs check --repair'");
}

Status require_the_format(Features used) {
  if (used.has_the_format()) return ok();
  return fail(Code::unsupported,
              "the volume has an older format, from before release 0.3.2; unmount it on every "
              "host, and run 'atsfs upgrade URL' to convert it");
}

Status require_features(Features used, Features known) {
  if (!(used - known)) return ok();
  return fail(Code::unsupported,
              "the volume uses features that this atsfs lacks ({}); install a newer atsfs",
              to_string(used - known));
}

Result<VolumeDescription> decode_superblock(std::span<const uint8_t> bytes, Sector address,
                                            Features known) {
  Envelope envelope;
  uint32_t format = 0;
  Features features;
  Decoder{bytes}(envelope, format, features);
  if (envelope.magic != Superblock::magic) {
    return fail(Code::invalid,
                "this LUN holds no atsfs volume; check the URL, or create one with 'atsfs format'");
  }
  if (open_envelope(bytes)) TRY(require_format(format, features, known));
  Geometry only_the_id;
  only_the_id.volume_id = envelope.volume_id;
  ASSIGN(auto stamped, decode<Superblock>(bytes, only_the_id, address));
  return VolumeDescription{stamped.record, Geometry(envelope.volume_id, stamped.record.shape)};
}

}  // namespace atsfs
