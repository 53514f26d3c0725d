#include "device/open.h"

#include "device/iscsi/iscsi_path.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

const OpenOptions host{.role = KeyKind::host, .host_name = "Alpha", .machine_id = 1};

IscsiLogin login_of(OpenOptions options, size_t path = 0, int lun = 0) {
  static EventLoop loop;
  options.url = fmt::format("iscsi://127.0.0.1/iqn.a/{0},iscsi://[::1]:99/iqn.a/{0}", lun);
  return static_cast<IscsiPath&>(*make_paths(loop, options).value().at(path)).login();
}

TEST(Identity, AHostKeepsItsOwnAndEachPathHasAName) {
  EXPECT_EQ(login_of(host).initiator, login_of(host).initiator);
  EXPECT_EQ(login_of(host).session_id, login_of(host).session_id);
  EXPECT_THAT(login_of(host).initiator, testing::StartsWith("iqn.2027-01.dev.atsfs:alpha:"));
  EXPECT_NE(login_of(host).initiator, login_of(host, 1).initiator);
  EXPECT_NE(login_of(host).session_id, login_of(host, 0, 1).session_id);
  EXPECT_EQ(login_of(host).portal, "127.0.0.1:3260");
  EXPECT_EQ(login_of(host, 1).portal, "[::1]:99");
}

TEST(Identity, TwoMachinesWithOneHostNameDiffer) {
  OpenOptions twin = host;
  twin.machine_id = 2;
  EXPECT_NE(login_of(host).initiator, login_of(twin).initiator);
}

TEST(Identity, AGivenNameKeepsItsSessionIdAcrossAReboot) {
  OpenOptions before = host;
  before.initiator_name = "iqn.site:alpha";
  OpenOptions after = before;
  after.machine_id = 2;
  EXPECT_EQ(login_of(before).session_id, login_of(after).session_id);
}

TEST(Identity, AnObserverNeverSharesAHosts) {
  expect_guarded("observer_has_own_name", [] {
    OpenOptions observer{.initiator_name = "iqn.site:alpha"};
    return login_of(observer).initiator != observer.initiator_name;
  });
}

TEST(Identity, NoDefaultNameIsUsedAtTwoPortals) {
  expect_guarded("name_stays_at_its_portal", [] {
    EventLoop loop;
    auto name_at = [&](std::string url) {
      OpenOptions options = host;
      options.url = std::move(url);
      return static_cast<IscsiPath&>(*make_paths(loop, options).value().at(0)).login().initiator;
    };
    const std::string name = name_at("iscsi://127.0.0.1/iqn.a/0");
    return name != name_at("iscsi://127.0.0.2/iqn.a/0") &&
           name != name_at("iscsi://127.0.0.1/iqn.b/0");
  });
}

TEST(Identity, ObserversOfOneNameHaveOneSessionId) {
  const OpenOptions observer{.initiator_name = "iqn.site:alpha"};
  const IscsiLogin first = login_of(observer), second = login_of(observer);
  EXPECT_EQ(first.session_id, second.session_id);
}

TEST(Url, MistakesAreExplainedAndSecretsAreNotRepeated) {
  EXPECT_EQ(parse_iscsi_url("iscsi://user@127.0.0.1/iqn.a/3").value().chap_user, "user");
  for (const char* url :
       {"iscsi://user%hush@127.0.0.1/iqn.a/0", "iscsi://user:hush@127.0.0.1/iqn.a/0",
        "iscsi://127.0.0.1/iqn.a/0?target_password=hush", "iscsi://127.0.0.1/iqn.a",
        "nfs://127.0.0.1/a/0", "iscsi://", ""}) {
    auto login = parse_iscsi_url(url);
    ASSERT_TRUE(failed_with(login, Code::invalid)) << url;
    EXPECT_FALSE(login.error().message.contains("hush"));
  }
}

}  // namespace
}  // namespace atsfs
