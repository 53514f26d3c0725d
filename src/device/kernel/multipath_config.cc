#include "device/kernel/multipath_config.h"

#include <fstream>
#include <iomanip>
#include <map>
#include <sstream>
#include <vector>

namespace atsfs {
namespace {

namespace fs = std::filesystem;

struct Section {
  fs::path file;
  std::string name;
  std::map<std::string, std::string> settings;

  std::string operator[](const std::string& setting) const {
    return settings.contains(setting) ? settings.at(setting) : "";
  }
};

std::vector<std::string> words_of(const std::string& line) {
  std::string spaced;
  bool in_quotes = false;
  for (char letter : line) {
    in_quotes ^= letter == '"';
    if (!in_quotes && (letter == '#' || letter == '!')) break;
    bool is_brace = !in_quotes && (letter == '{' || letter == '}');
    spaced += is_brace ? std::string{' ', letter, ' '} : std::string{letter};
  }
  std::istringstream stream(spaced);
  std::vector<std::string> words;
  for (std::string word; stream >> std::quoted(word);) words.push_back(word);
  return words;
}

// A setting belongs to the last section that began: those that hold settings hold no sections.
void read_sections(const fs::path& file, std::vector<Section>& sections) {
  sections.push_back({file});
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    std::vector<std::string> words = words_of(line);
    std::erase(words, "}");
    for (size_t i = 0; i < words.size(); i += 2) {
      if (i + 1 == words.size() || words[i + 1] == "{") {
        sections.push_back({file, words[i]});
      } else {
        sections.back().settings[words[i]] = words[i + 1];
      }
    }
  }
}

fs::path location(const std::vector<Section>& sections, const std::string& setting, fs::path path) {
  for (const Section& section : sections) {
    if (!section[setting].empty()) path = section[setting];
  }
  return path.relative_path();
}

// Its lines are "KEY WWID".
bool lists_a_key(const fs::path& file, const std::string& wwid) {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    std::vector<std::string> words = words_of(line);
    if (words.size() >= 2 && words[1] == wwid) return true;
  }
  return false;
}

}  // namespace

Status check_multipath_config(const std::string& wwid, const fs::path& root) {
  std::vector<Section> sections;
  read_sections(root / "etc/multipath.conf", sections);
  std::error_code missing;
  fs::path directory = root / location(sections, "config_dir", "etc/multipath/conf.d");
  for (const auto& entry : fs::directory_iterator(directory, missing)) {
    if (entry.path().extension() == ".conf") read_sections(entry.path(), sections);
  }
  fs::path keys_file = root / location(sections, "prkeys_file", "etc/multipath/prkeys");

  for (const Section& section : sections) {
    std::string key = section["reservation_key"];
    if (key.empty() || (section.name == "multipath" && section["wwid"] != wwid)) continue;
    if (key == "file" && !lists_a_key(keys_file, wwid)) continue;
    return fail(Code::unsupported,
                "{} gives this LUN a reservation_key, with which multipathd could let a fenced "
                "host's writes in; remove it and run `multipathd reconfigure`",
                (key == "file" ? keys_file : section.file).string());
  }
  return ok();
}

}  // namespace atsfs
